# A backup lacks a damaged batch

**Showed.** In an outside test each copy had two of its three batch files damaged, and every batch had a sound file somewhere. `baton backup` succeeded with one batch, and no warning.
That copy still listed only one batch 5 s later.

**Cause.** A copy forgot a file as it set it aside. Only the request that found the damage was marked `incomplete`, and only a client's request made the copy ask the others at once.
If another copy's fetch or its own look found the damage, it took itself for whole until its next comparison, up to a minute later.

**Fix.** The archive counts its losses, whoever finds them. Each one starts the comparison anew, and the copy says that it may lack batches until that has ended.

**Test.** `a_copy_that_loses_a_file_is_in_doubt_until_it_has_fetched_that_at_once`.
