# A slow written neighbour trips a pump

**Found by** an outside test.

**How it showed.** A neighbour that answers in 160 ms starved an accepted watchdog of 1 s for 1.14 s.

**Cause.** The check counted one timeout for each neighbour, but that went ahead of every request between two heartbeats. A pause of over 0.4 s then put the outputs in doubt, and no heartbeat is sent until they and the sensors have been read again.

**Fix.** A written unit keeps the wire for two requests in a row, or for as many as begin within a quarter of its timeout. So a heartbeat that comes due during a wait does not wait again, and a quick unit's whole round has one wait.
The check counts two timeouts for each written neighbour. And where `watchdog_ms` is stated, a pause that the neighbours can cause and the watchdog outlasts is no reason for doubt, so commands go on too.

**What was not built.** Sending a due heartbeat in place of the request that waited keeps the old bound. But if all units are slow the wire then carries nothing else, and the pump stops for lack of commands.
Feeding before the read-back could let a device leave its safe state unseen.

**Test.** `a_slow_written_neighbour_does_not_go_ahead_of_each_request_between_two_heartbeats`.

**Cost.** `baton check` asks one timeout more of a watchdog for each written neighbour. The end of a dose may wait for two of a neighbour's requests, where it waited for one.
