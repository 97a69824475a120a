# A counted-down heartbeat leaves a pump on

**Found by** an outside test of an unreleased fix.

**How it showed.** A device counted its heartbeat register down. A gateway that had restarted with no majority never stopped the pump.

**Cause.** Any two changes of that register passed for another writer.

**Fix.** The safe state is given up only on [evidence that a device cannot give by itself](../decisions/a-gateway-keeps-silent.md#the-first-design-which-failed).

**Test.** `no_ordinary_device_is_left_running`.

**Cost.** See the decision.
