# The benchmark gave a guest another line's address

**Found by** a developer, on sixty paired lines. `change-copies` failed with `line-14 and line-01 both use 127.20.0.201:7401`, as it does in 0.2.0.

**Cause.** A copy that joins took its neighbour's address plus 200. A generated plant's addresses count up, and sixty paired lines have 900.

**Fix.** It adds the number of the plant's processes. Only the benchmark and the drills change.

**Test.** `no_guest_of_a_large_plant_has_an_address_that_is_in_use`.

**What remains.** All sixty lines now change at once, and [that has not been seen to end well](../decisions/what-the-fixes-of-0-3-cost.md#sixty-changes-of-copies-at-once).
