# An inserted step runs beside a later one

**Found by** an outside test.

**It showed** when a revision put a step above the active one. After the resume both ran on one scale: 56 and 55 kg went in, and the record said 100 and 101.

**Cause.** A batch could be resumed as long as its begun steps were still in the recipe. Nothing checked their order.

**Fix.** A step that has begun must follow only complete ones. Otherwise the batch waits for a rollback.

**Test.** `a_step_that_is_inserted_above_a_begun_one_does_not_run_beside_it`, in `crates/control/tests/line/owners/timed.rs`.

**Cost.** None.
