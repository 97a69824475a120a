# A pair's switch ends a force

**Found by** an outside test, in every storm.

**How it showed.** A dosing valve was forced to 60%. The new writer's first command shut it, and the force was gone.

**Cause.** A spare kept no position for a valve that takes doses, since its partner's dose must not become the valve's place. Yet its read-back said that it had found the valve at rest. No command explained that, so control took it for a move.

**Fix.** A spare reports such a valve only if it stands at its safe value, which may be a reset's work. Of any other position it says nothing, as a single gateway does, and the first command keeps a force or ends a dose.

**Why no test saw it.** The stories of pairs forced only sensors.

**Tests.** `pairs/forces.rs`: the force outlasts three kinds of switch, and a reset during the switch still ends it.

**Cost.** None.
