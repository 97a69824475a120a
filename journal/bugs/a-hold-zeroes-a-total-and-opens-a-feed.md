# A hold zeroes a total and opens a feed

**Found by** an outside test.

**How it showed.** A program had `FEED := Charged < Amount`. A hold opened the feed, and 113 kg went in, of 30.

**Cause.** The rule that an output rests if it can affect a program's actuator. It took a total for a request.

**Fix.** Ownership is no longer followed through programs.

**Test.** `a_program_sees_a_phases_outputs_as_it_left_them`, in `crates/control/tests/line/owners/chains.rs`.

**Cost.** [The older bug](an-abort-leaves-a-programs-valve-open.md) is open again.
