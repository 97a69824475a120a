# A past failure hides a connection on its way

**Found by** an outside storm with a `one_connection` rack.

**How it showed.** A proportional valve came out of a switch 10% from where it belonged.

**Cause.** The holder puts off a new writer's first step until the old one has let go of the connection, or control would take the rack for lost, and start its loops afresh.
It knew such a device by its being *untried*. This spare had met a stall in its last turn, three seconds before, so its account said *failed*.

**Fix.** The holder also goes by the line's file, and waits until the device answers.

**Test.** `an_only_connection_is_awaited_though_the_new_writer_failed_there_in_its_last_turn`.

**Cost.** If the writer fails, and the spare truly cannot reach such a device, its other devices wait 0.95 s.
