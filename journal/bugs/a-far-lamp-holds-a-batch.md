# A far lamp holds a batch

**Found by** an outside test.

**How it showed.** A program behind another gateway lit a lamp by a phase's total. That gateway died, and the batch held and could not be resumed.

**Cause.** The rule that a phase relies on every actuator which its points can affect through a program.

**Fix.** Ownership is no longer followed through programs. An actuator that `follows` a phase's point is still relied on, since nothing tells a lamp from a valve.

**Test.** `a_dose_goes_on_without_the_gateway_whose_program_only_reads_its_total`, in `crates/control/tests/line/owners/chains.rs`.

**Cost.** [The older bug](an-abort-leaves-a-programs-valve-open.md) is open again.
