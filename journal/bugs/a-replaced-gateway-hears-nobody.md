# A replaced gateway writes beside its successor

**Found by** a review of the limits.

**How it showed.** A repaired machine that reached its rack and no node stopped its successor's pump, again and again.

**Cause.** After half a lease it took silence for dead copies, and gave the safe state.

**Fix.** [A gateway keeps silent](../decisions/a-gateway-keeps-silent.md) until it is confirmed. With no heartbeat it can still stop what is on, until it sees its writes undone.

**Test.** `devices::silence`, and the model `silence`.

**Cost.** See the decision.
