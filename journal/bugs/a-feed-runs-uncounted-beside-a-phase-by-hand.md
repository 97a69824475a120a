# A feed ran uncounted beside a phase by hand

**Found by** an outside test.

**Showed.** A paused step timed the batch's pump without assigning to it. The pump ran for 11.5 s, and the record said 4.1.

**Cause.** What a phase moves left out its `clock`.

**Fix.** `Line::moved_by` has it, so the feed stays safe while its step waits.

**Test.** `a_feed_that_a_waiting_step_only_times_stays_off_beside_a_phase_by_hand`.

**Cost.** None.
