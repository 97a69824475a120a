# One rack's reset trips another's idle pump

**Found by** an outside test.

**How it showed.** A writer died, and one rack was reset at that moment. A sound, idle rack counted as tripped too.

**Cause.** The holder kept or cleared the marks of the safe state for all devices at once.

**Fix.** [One verdict for each device](../decisions/one-verdict-for-each-device.md).

**Test.** `outputs.rs`, `one_racks_reset_is_no_trip_of_an_idle_one`.

**Cost.** None.
