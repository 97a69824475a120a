# A last writer kills itself

**Found by** an outside test on three real machines, where gateways killed themselves some 50 times.

**How it showed.** One gateway of a pair was dead. The other stalled for 0.2 s with a write in hand, was killed by its own timer, and its rack had no command for 3 s.

**Cause.** The timer keeps TCP from repeating a write after a partner's. It was set whether or not any partner could write, and for a device with `turn` too.

**What we measured.** With `TCP_USER_TIMEOUT` at 40 ms and every packet lost, Linux 7.3 repeats a write after 207 and 415 ms, and gives the connection up after 467. So a permit that outlasts that needs no kill.

**Fix.** There is no kill for a device with `turn`, or under such a permit. A writer gets permits of 700 ms while its partner is starting, or has been silent for two leases. The holder already waits out every permit, so no rule of safety is new.
To kill at the lease's end would have protected nothing, since the connection has ended by then. And the holder may switch under the next lease, before this one's end.

**What failed.** Long permits first began after half a second of silence. Cuts that took turns between the two machines then cost gaps of up to 0.9 s, where they had cost no cycle. So in the first 3 s of a partner's silence, only `turn` spares a stalled writer.

**Tests.** `os/tests/tripwire.rs`, and `pairs/doses.rs`, `a_writer_whose_partner_is_gone_has_permits_that_outlast_tcps_repeats`.

**Cost.** If the writer dies just as its partner returns, that switch takes up to 0.8 s more. Under a long permit, only the unit's sysctls keep a repeat from waiting for ARP.
