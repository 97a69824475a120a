# A verdict is erased for the next step

**Found by** an outside test.

**How it showed.** A program lit a lamp by a step's `BOOL` verdict. The next step read FALSE, and added no caustic.

**Cause.** The rule that only a `REAL` can be a complete step's result.

**Fix.** Ownership is no longer followed through programs. A complete step's output that other logic reads stays while the batch runs, whatever its type.

**Test.** `a_complete_steps_output_stays_if_logic_reads_it_or_its_rest_could_open_a_valve`, in `crates/control/tests/line/owners/chains.rs`.

**Cost.** [The older bug](an-abort-leaves-a-programs-valve-open.md) is open again.
