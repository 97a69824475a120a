# An unconfirmed start is written again

**Found by** an outside test.

**How it showed.** A rack reset, and its writer died, within 20 ms of a motor's start. The partner started the motor again.

**Cause.** Two histories look alike. In both the holder has no receipt, and the partner reads the motor as off.

1. The writer died before its write. The saved start must be carried out.
2. It died after its write, and a reset then stopped the motor. That must stay off.

**Fix.** A reset that clears the heartbeat [now shows](../decisions/a-signed-heartbeat.md#a-reset-shows). Any other leaves a doubt, and [the holder then trips the motor](../decisions/a-doubtful-start-is-not-repeated.md).

**Tests.** `pairs/doubtful_starts.rs` in the simulator, and `devices/doubtful_starts.rs` on real processes.

**Cost.** In the first history the motor trips too, with its alarm.
