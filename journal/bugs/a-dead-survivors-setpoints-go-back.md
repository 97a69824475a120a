# A dead survivor's setpoints go back

**Found by** an outside test.

**It shows** as a valve that returns to its saved position about 6 s after the majority does, if the survivor that had moved it is lost just then. When that copy is back, the valve moves again.

**Cause.** Only the survivor's disk can merge its writes. Control has their values, but gives them up for the saved ones once the survivor has had time to save them. Halts are excepted. The client was told that the write was not saved.

**Tried.** [The next holder saved them all](../decisions/control-follows-the-log.md#where-the-first-design-was-wrong). That broke nine stories, which say that a write lost with its survivor gives way to the saved one.

**Test.** `a_valve_stays_where_a_survivor_has_put_it_while_that_copy_is_away`.

**Fixed** by [overrides](../decisions/whatever-goes-round-the-log-is-an-override.md). No timer ends such a value. The next holder reports it, and the log lists it until its survivor returns or a client writes the point. It is not saved, since the rest of its write may be on the lost disk alone.
