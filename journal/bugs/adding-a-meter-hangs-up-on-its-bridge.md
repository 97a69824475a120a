# Adding a meter hangs up on its bridge

**Found by** an outside test.

**How it showed.** Going from one unit to two at an address, or back, dropped the connection, so a dose overran by `connect_pause_ms`.

**Cause.** Whether a server had several units was fixed when it was made, so the revision made a new one.

**Fix.** [It counts its users as it goes](removing-a-dead-unit-stops-its-neighbours-pump.md).

**Test.** `a_bridge_keeps_its_connection_as_a_second_unit_comes_and_goes`.

**Cost.** None.
