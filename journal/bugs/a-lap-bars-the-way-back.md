# A lap bars the way back

**Found by** an outside test.

**How it showed.** A rack with `turn` was moved during an unfinished upgrade. Back on 0.2.0, it refused both gateways, and its watchdog stopped the pump.

**Cause.** [A lap](a-moved-rack-refuses-its-new-pair.md) is a new format that the device stores, and it was begun under any protocol.

**Fix.** None is begun before protocol 15. A rack that is still waiting gets its lap when the upgrade is finished.

**Test.** `no_lap_is_begun_while_the_line_can_go_back_to_a_release_that_knows_none`.

**Cost.** Until then a moved rack can refuse its new pair and make it switch, as under 0.2.0.
