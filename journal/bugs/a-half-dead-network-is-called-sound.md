# A half-dead network is called sound

**Found by** an outside test.

**How it showed.** Network 2 lost long packets, and the status said that either may fail. Taking the first down stopped a section of 300 loops.

**Cause.** Any datagram, however short, clears a network's doubt.

**Fix.** None yet, and none was tried.

**Test.** `a_half_dead_network_is_called_sound`, which is expected to fail.

**Cost.** None.
