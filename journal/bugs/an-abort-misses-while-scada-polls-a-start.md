# A halt went to the next batch, and missed the one that ran

**Found** by an outside test of the clients.

**Showed.** Batch 1 ran, and SCADA wrote `START=2` every 150 ms until it should be taken. `baton batch hold` or `abort` named batch 2 and failed, and batch 1's valve stayed open.
One early start that was saved just before a blackout did the same for the rest of the batch, since control does not take back a start in its first step.

**Cause.** [The fix of an abort that missed a saved start](an-abort-misses-a-saved-start.md) has a halt go to `starting`. A copy gave that for any saved start of the next number, though control ignores one while a batch is under way.

**Fix.** A unit is `starting` only once its last batch has ended.

Left as it was: after such a blackout `.START` still reads 2. It starts nothing. A stop or an abort that is given between batches 1 and 2 then names batch 2, and ends it as it begins.

**Test.** `a_halt_goes_to_the_batch_under_way_though_the_next_ones_start_is_saved`. The earlier test had a saved start only on an idle unit.

**Cost.** None.
