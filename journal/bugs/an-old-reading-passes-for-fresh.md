# An old reading passes for fresh after a gateway starts

**Showed.** A gateway started during an election, and fell silent. Blocks behind another gateway used its last reading as good for four cycles beyond
the 500 ms allowed. The simulator excused G10 for the whole of any run in which a clock had been wrong.

**Cause.** The holder took a report that showed its epoch to be stamped after its first fence. A starting gateway learns the epoch from the voters'
promises, which can be much sooner.

**Fix.** It counts from its first claim. It also forgets what it has learned of a gateway's clock when a stamp arrives sooner than that allows, since
a wrong clock would otherwise mislead it long after. The judge now excuses G10 only while a clock is wrong, and for 1.5 s after.

**Test.** `a_gateway_that_learned_the_epoch_before_its_fence_has_its_readings_dated_truly`, and every seed that has logic.

**Cost.** After a takeover, readings from behind other gateways look a round trip older, until a command is confirmed.
