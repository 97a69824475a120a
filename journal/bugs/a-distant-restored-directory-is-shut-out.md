# A directory whose token was revoked got false advice

**Found by** an outside test.

**How it showed.** A plant's directory was restored from before its own token was revoked, on a machine with no copy. `baton token revoke` failed, and said to see that the copies were running.

**Cause.** A 401 was reported like silence.

**Fix.** The refusal names the token, and says to use the other directory or a valid token. Letting `plant.key` stand in for a token was considered and rejected: whoever has an old copy of the directory could then undo the revocation that shut them out.

**Test.** `a_distant_directory_whose_token_was_revoked_is_told_so_and_works_with_a_valid_one`, which follows the advice.

**Cost.** Such a directory still cannot change tokens unaided. On a copy's machine it can, since it reads that copy's list.
