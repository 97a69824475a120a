# A far lamp holds a batch

**Found by** an outside test.

**How it showed.** A program behind another gateway lit a lamp by a phase's total. That gateway died, and the batch held and could not be resumed.

**Cause.** The rule that a phase relies on every actuator which its points can affect through a program.

**Fix.** Ownership is no longer followed through programs. An actuator that `follows` a phase's point is still relied on, since nothing tells a lamp from a valve: `a_timed_batch_waits_for_the_gateway_of_whatever_follows_it_and_then_goes_on` shows that hold, and its resume.

**Test.** `a_dose_goes_on_without_the_gateway_whose_program_only_reads_its_total`, in `crates/control/tests/line/owners/chains.rs`.

**Cost.** [The older bug](an-abort-leaves-a-programs-valve-open.md) is open again.
