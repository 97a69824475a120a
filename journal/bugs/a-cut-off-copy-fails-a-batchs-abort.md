# A copy that was cut off failed a batch's abort

**Found by** an outside test.

**How it showed.** One copy was cut from the others, and a batch was started. Ten of twelve runs of `baton batch abort` said "the unit's batch is 6, and not 1", and left the feed open. `baton batch list` lacked the batch.

**Cause.** Every copy reported some trouble, so the command took the quickest, and had the batch's number from it.

**Fix.** Every command prefers a copy that hears the log's leader. That misses one which has only just been cut off, so `baton batch` also asks which copy a majority confirms. It waits half a second for that, and not at all beside a survivor, since a stop must not wait for a majority.

**Test.** `an_abort_ends_the_batch_though_the_quickest_copy_is_cut_off_and_has_missed_its_start`.

**Cost.** A round trip in each `baton batch`, and up to half a second without a majority.
