# A stopped phase's outputs stay good

**Found by** an outside test, on real processes.

**How it showed.** An interlock read a phase's output. The scale failed, the output froze and stayed good, and 331 kg went in, of 150.

**Cause.** A phase's points did not depend on whether it had run.

**Fix.** They are bad while it cannot run.

**What would not do.** With no exception, two phases that read each other would never run again after one bad reading. So an input that is worked out from the phase's own outputs does not make them bad.

**Test.** `the_outputs_of_a_phase_that_cannot_run_are_bad_but_never_keep_it_from_running`.

**Cost.** None.
