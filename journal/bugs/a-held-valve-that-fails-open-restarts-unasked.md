# A held valve that fails open restarts unasked

**Found by** an outside test.

**How it showed.** An on/off valve had `fails_open` and `safe = "hold"`. Its device opened it, and the gateway shut it again within a cycle.

**Cause.** The driver and the holder each took 0 for the stop of an output with no safe value.

**Fix.** One function, `Line::stops_behind`, says where a stop leaves each output. That passed its test and changed nothing in a real gateway, which dropped every motor from its part of the line. It now keeps its own. For the same reason a real pair's writer had never told the holder of a start, though the simulator's did.

**Test.** `field/outputs.rs`, `a_valve_that_holds_and_fails_open_is_not_shut_again_when_its_device_has_opened_it`.

**Cost.** None.
