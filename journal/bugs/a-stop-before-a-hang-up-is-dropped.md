# An OPC UA stop before a hang-up was dropped

**Found by** an outside test of [the attempt to keep a connection's writes in order](an-opc-ua-stop-passes-its-start.md). No release had this bug.

**How it showed.** On disks that took 150 ms to sync, a client sent a setpoint and a pump's stop, and its connection ended 100 ms later. The pump ran on in 4 rounds of 4. The stop had not been confirmed, but it used to act.

**Cause.** The stop was still waiting in the adapter for the setpoint's answer, and its task ended with the connection.

**Fix.** The attempt was undone.

**Test.** The project has none of its own for this. The finder's script, on real processes with slow disks, is sound again: the pump stopped in 4 rounds of 4.

**Cost.** The bug that the attempt mended was open again, until [writes were numbered](../decisions/a-clients-writes-keep-their-order.md).
