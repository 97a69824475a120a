# A sampled loop never acted if its analyser rested

**Found by** an outside test.

**It showed** as a valve that never moved, with an analyser that had no value for 2.5 s before each result.

**Cause.** Each rest was a long pause, and each result then only started the controller again.

**Fix.** For a sampled loop, to be without a reading is no pause.

**Test.** `a_sample_counts_however_long_its_analyser_had_no_value`, in `crates/control/tests/line`.

**Cost.** None.
