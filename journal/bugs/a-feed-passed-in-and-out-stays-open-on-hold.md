# A feed that is passed in and out stays open on a hold

**Found by** an outside test, on real processes.

**How it showed.** A phase gave its valve to a function block as `VAR_IN_OUT`. The block assigned to it only while `Running`. On a hold the feed stayed open, and 542 kg went in, of 300.

**Cause.** A `VAR_IN_OUT` was copied back after every call, and that copy counted as an assignment. So the phase seemed to hold its valve open.

**Fix.** Each such parameter has a word that an assignment sets, and is copied back only then. A program's outputs have one too, so that control can tell a fresh output from a stale one.

**What would not do.** To copy back only a changed value would shut a valve that the block opens in every scan. To refuse the call would refuse the usual way to write a doser.

**Test.** `what_is_passed_in_and_out_is_assigned_only_if_the_callee_assigns_to_it`, in `crates/logic/tests/language/assignments.rs`.

**Cost.** One instruction for each assignment to an output or such a parameter, and three for each that a call passes.
