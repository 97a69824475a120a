# A noisy read-back leaves a pump on

**Found by** an outside test of an unreleased fix.

**How it showed.** A shut valve read 0% and then 0.7%. A gateway that had restarted with no majority hung up, and never stopped the pump.

**Cause.** Any output that left its rest passed for another writer.

**Fix.** The safe state is given up only on [evidence that a device cannot give by itself](../decisions/a-gateway-keeps-silent.md#the-first-design-which-failed).

**Test.** `no_ordinary_device_is_left_running`.

**Cost.** See the decision.
