# A pump restarts when a Modbus bridge stops answering with exceptions

**Showed.** A bridge refused everything for 5 s, and the rack's watchdog stopped the pump. It ran again as soon as the rack was back, with no trip.

**Cause.** Outputs were read back only on connecting, as if a watchdog could not trip while a connection lasts.

**Fix.** `modbus/knowledge.rs` alone decides whether the outputs are known. A new connection, a failed write or a pause in the feeding ends that. No
command is written until they have been read back, and one that was given before the read-back is void.

**Test.** `a_pump_that_its_watchdog_stopped_behind_a_bridge_stays_off`.

**Cost.** A read-back and up to one cycle's command after each doubt. A device that refuses its heartbeat gets no commands; it used to get them.
