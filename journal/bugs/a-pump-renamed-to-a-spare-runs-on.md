# A pump renamed to a spare runs on

**Found by** an outside test, on real processes.

**How it showed.** A revision removed a running pump, and kept its coil as a spare that nothing drives. The plan said 100% to 0%, and the pump ran on, with no point left to stop it.

**Cause.** The carry found abandoned actuators by their tags. The spare was new, so it adopted what its device showed.

**Fix.** An actuator that nothing drives, on a terminal that something did, is marked as abandoned, and the sweep keeps it in its safe state. See [the design](../decisions/every-output-has-an-owner.md).

**What would not do.** To start the spare at its safe value: the gateway's read-back comes a few cycles later, and replaces that. To sweep every undriven actuator would shut valves that are only being commissioned.

**Test.** `a_running_pump_whose_coil_becomes_a_spare_stops`.

**Cost.** One word for each actuator that nothing drives.
