# A gateway's restart strokes a resting valve

**Found by** an outside test.

**How it showed.** A single gateway restarted with no dose running. A shut vent that fails open opened for 1.4 s.

**Cause.** To end a dose of its earlier life, a gateway sent each dosing valve to its safe value before it read it.

**Fix.** A valve that rests away from its safe value is read first, and goes there only if it is not at rest. To send it to its rest unread could undo a watchdog's trip.
An outside test then crashed a gateway in a dose, on a rack that still showed the valve at rest, and the dose ran on. So if the log shows a running dose, or may lack one, every such valve still goes to its safe value unread.

**Test.** `actuators/tests.rs`, `a_restart_moves_a_valve_that_fails_open_only_if_it_is_found_away_from_its_rest`.

**Cost.** A restart in a dose, or with a lost log, still strokes the others.
