# A target vanishes with its step

**Found by** an outside test.

**How it showed.** A step worked out a limit of 500 kg. When it completed the point showed 0, and a program dumped the vessel at 100 kg.

**Cause.** The rule that a result must come from readings, answers or the time. This one came from the recipe.

**Fix.** Ownership is no longer followed through programs. Behind a calculation, a complete step's output rests only if a trial of every case shows that this opens nothing.

**Test.** `a_complete_steps_output_stays_if_logic_reads_it_or_its_rest_could_open_a_valve`, in `crates/control/tests/line/owners/chains.rs`.

**Cost.** [The older bug](an-abort-leaves-a-programs-valve-open.md) is open again.
