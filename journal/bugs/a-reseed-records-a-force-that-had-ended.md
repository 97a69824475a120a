# A reseed put a force that had ended into a batch's record

**Found by** a developer, who tried the fix of [the hidden batch](a-reseed-hides-a-running-batch.md) on real processes.

**How it showed.** A survivor had missed a force's release. After its reseed, the batch's record said that the sensor was forced for 0.2 s. It was not.

**Cause.** The record went by the log's table of forces, which control had yet to put right.

**Fix.** It goes by the forces that stand in control's state.

**Test.** `a_force_whose_release_a_reseed_has_given_up_is_not_recorded_again`.

**Cost.** None.
