# A dose counted a phase by hand, through a net weight

**Found by** an outside test.

**Showed.** A half-done dose went by a written point that a program keeps. Water was run by hand beside it: 250 kg of urea went in, and the record said 396.

**Cause.** No written point counted as a reading.

**Fix.** Any point that the waiting phase reads and does not assign to does, but for a written `BOOL` that no program assigns to.

**Test.** `no_phase_is_run_by_hand_beside_a_dose_that_goes_by_a_written_weight`.

**Cost.** A step that reads a written setting must be finished, skipped or repeated first.

**What failed.** A wider rule was weighed, by which only a step with no binding, equipment or clock may wait. It would refuse a correction beside any timed dose or soak, and one that reads nothing cannot be misled.
