# A write-only heartbeat leaves a dose open

**Found by** an outside test of an unreleased fix.

**How it showed.** A unit ignored reads of its heartbeat. After a restart with no majority, a dose of 3 s was still open 15 s later.

**Cause.** Each round of an unconfirmed link began with that read and failed there, so it never came to see that nobody else wrote.

**Fix.** The safe state is given up only on [evidence that a device cannot give by itself](../decisions/a-gateway-keeps-silent.md#the-first-design-which-failed).

**Test.** `no_ordinary_device_is_left_running`.

**Cost.** See the decision.
