# A line is `healthy` while a slow disk keeps a copy stale

**Showed.** Real processes under load, with syncs of 0.9 s at one copy. It showed values 2.5 s old, as `stale`, while `baton status` said `healthy`.

**Cause.** Readers are given no value until the copy's own disk has it, which can take two syncs. The status counted only what the copy had not received, and syncs of over a second.

**Fix.** The status dates a copy by the oldest value that its readers are given.

**Test.** `a_copy_whose_slow_disk_holds_saved_writes_back_says_that_it_is_stale`.

**Cost.** None.
