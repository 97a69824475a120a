# Writing a count of alarms killed every copy

**Found by** an outside test, which typed `baton set SYS.UNACKNOWLEDGED=0`.

**It showed** as a panic in all three copies, and a stopped line. The command repeats a write at each copy in turn, so redundancy was no help.

**Cause.** Actuators and counts of alarms are read by ids beyond the catalog's end. The lookup for writes took any readable id, and then ruled out actuators. The counts came later, and nobody ruled them out. And any panic ended the process.

**Fix.** That lookup now asks the catalog alone, so no later kind of readable thing can pass.

A panic in a request now fails that request, with 500 (`daemon/src/http/panics.rs`). One that comes while the point plane is being changed poisons its lock, and still ends the process. A mere look at it does not.

That takes unwinding, so the release profiles no longer have `panic = "abort"`. The hook that nodes and adapters install aborts on every other panic, as it did. The programs grow by their landing pads, which we have not measured.

**Test.** `every_route.rs` sends each route of the OpenAPI file each kind of name and number, and takes neither a 500 nor a death. `a_panic_that_is_contained_ends_nothing` and `work_that_panics_after_a_wait_fails_alone` hold the rest.
