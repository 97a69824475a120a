# A revocation without the plant's key was undone

**Found by** an outside test.

**How it showed.** A token was revoked through the shares, and every copy confirmed it. `token add` in the directory that had `plant.key` let it move a valve again.

**Cause.** A copy remembered only signed lists, so a later signed one had nothing to conflict with.

**Fix.** A copy keeps its own file's list as it keeps a signed one, on its disk too, and takes no list that knows nothing of it. To guard only the request was not enough, since the other directory's shares would have done the same. The first attempt passed its test and failed the finder's script: copying the shares has the keys read again, and that voided the unsigned list. Now only a new edition of the keys does.

**Test.** `a_revocation_without_the_plants_key_is_undone_by_no_directory_that_has_it`.

**Cost.** The directory with the key cannot check an unsigned list, and so cannot catch up with one. Its commands say to bring the key to the other.
