# An OPC UA button's press was dropped

**Found by** an outside test of [the attempt to keep a connection's writes in order](an-opc-ua-stop-passes-its-start.md). No release had this bug.

**How it showed.** A momentary button wrote 1 to a pump's interlock, and 0 after 150 ms. Behind 100 setpoints that were sent without waiting, the press got `BadOutOfService` and the pump never stopped, in 5 rounds of 5. One earlier write that could not be saved did the same.

**Cause.** A write that had waited 250 ms for its turn left out every value for which a later one was waiting. But a pulse on an interlock or on `.TRIP` latches, so the last value is not all that matters.

**Fix.** The attempt was undone.

**Test.** `a_buttons_press_is_saved_though_its_release_follows`.

**Cost.** The bug that the attempt mended was open again, until [writes were numbered](../decisions/a-clients-writes-keep-their-order.md).
