# A removed pump stayed on after its rack briefly refused writes

**Found by.** An outside test of an earlier fix.

**Showed.** The rack answered with exception 1 for 6 s. `apply` succeeded, and the pump ran on.

**Cause.** Exceptions 1 and 2 were taken to mean that there is no such output.

**Fix.** The gateway reads the address. Unless that is refused likewise, or shows the safe value, it tries again for twice `hold_ms`, and then says that it has given up. Giving up at once would leave the pump on, and would fail every revision that mends a mistyped address.

**Test.** `a_refused_safe_value_is_written_again`.

**Cost.** Removing an output at a read-only address may take `--isolated`. A device that refuses reads too, with those exceptions, still passes for one without the address.
