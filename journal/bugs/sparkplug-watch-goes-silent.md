# The Sparkplug node goes on showing old values when its stream from the copy has stalled

**Showed.** The one connection that carries the adapter's watch stopped delivering. 30 s later hosts still had the old value as good, with no death.

**Cause.** The adapter gives up `Watch::next` at every tick, and each call started its 2.5 s afresh.

**Fix.** `Watch` keeps the deadline until bytes arrive, and looks for bytes before it looks at the deadline. The adapter then publishes its death, and begins again with a birth.

**Test.** `silence_is_noticed_by_a_caller_who_keeps_giving_up_the_wait`.

**Cost.** None.
