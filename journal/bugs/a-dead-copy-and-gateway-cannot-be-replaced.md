# A machine with a copy and the only gateway could not be replaced

**Found by.** An outside test of the runbooks on several machines.

**Showed.** `replace` failed after 20 s, every time, and named no node to start.

**Cause.** The voters change only while a gateway is driven, and that step did not wait for the new gateway.

**Fix.** It names the gateway, and goes on once that runs.

**Test.** `a_dead_machine_that_had_a_copy_and_the_only_gateway_is_replaced`.

**Cost.** The new machine gets its share twice: for the gateway, and then for the copy.
