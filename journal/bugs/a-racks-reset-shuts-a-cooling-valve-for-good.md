# A rack's reset shuts a cooling valve for good

**Found by** an outside test of an unreleased fix.

**How it showed.** With no majority, a rack lost power and came up with zeros. A valve with `safe = 100` stayed shut.

**Cause.** The reset cleared the gateway's heartbeat and moved an output, which passed for another writer.

**Fix.** The safe state is given up only on [evidence that a device cannot give by itself](../decisions/a-gateway-keeps-silent.md#the-first-design-which-failed).

**Test.** `no_ordinary_device_is_left_running`.

**Cost.** See the decision.
