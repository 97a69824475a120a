# A batch was started at a copy that heard no gateway

**Found by** an outside test of [an earlier fix](a-cut-off-copy-fails-a-batchs-abort.md), which caused it.

**How it showed.** One standby did not hear the gateway, and the other copies were well. One `baton batch start` in five took 11 s and started nothing.

**Cause.** The command chose a copy that was well, and then moved to whichever a majority confirmed first. A copy that hears no gateway cannot date a start or a resume, so control lets it lapse.

**Fix.** The command stays with the copy that it chose, if that is confirmed within the same half second.

**Test.** `a_batch_is_started_at_the_copy_that_is_well_though_the_others_confirm_sooner`.

**Cost.** If the chosen copy has only just been cut off, the command waits out that half second.
