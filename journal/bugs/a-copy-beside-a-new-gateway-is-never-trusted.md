# No client trusted a copy that joined at a new gateway's address

**Found by.** An outside test of the runbooks on several machines.

**Showed.** The change never finished, so the line stayed on two voters.

**Cause.** The authority was widened only for a new copy, yet every listed address was taken as covered.

**Fix.** Only the addresses of copies are.

**Test.** `a_dead_machine_that_had_a_copy_and_the_only_gateway_is_replaced`.

**Cost.** None.
