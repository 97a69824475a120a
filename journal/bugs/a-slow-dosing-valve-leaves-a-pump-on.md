# A slow dosing valve leaves a pump on

**Found by** an outside test of an unreleased fix.

**How it showed.** A gateway restarted with no majority, and shut a valve that took 0.6 s to show it. It hung up, and never stopped the pump.

**Cause.** An output counted as at rest once its write was acknowledged, so the next reading passed for another writer.

**Fix.** The safe state is given up only on [evidence that a device cannot give by itself](../decisions/a-gateway-keeps-silent.md#the-first-design-which-failed).

**Test.** `no_ordinary_device_is_left_running`.

**Cost.** See the decision.
