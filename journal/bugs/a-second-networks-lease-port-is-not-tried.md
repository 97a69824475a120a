# A second network's lease port is not tried

**Found by** an outside test.

**How it showed.** One of two networks lost long datagrams to a lease port. The line was still `healthy` after 30 s.

**Cause.** Only a datagram of exactly the full length was counted as long, and the leases' padded heartbeats are a few bytes shorter.

**Fix.** Any within 100 bytes of it counts, if it was sent on both networks. At first those that took turns counted too, and two drills found false alarms.

**Test.** `wire/tests/links/networks.rs`, `a_padded_heartbeat_counts_as_a_full_datagram`.

**Cost.** None.
