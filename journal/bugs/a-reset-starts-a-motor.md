# A reset starts a motor

**Showed.** `.CMD` = 1 was written to a tripped pump, and then `.TRIP` = 0. If both reached control in one step, the pump started.

**Cause.** All that arrived in one step counted as one write.

**Fix.** A reset moves the command's `Cutoff` to its own version. One batch has one version, so it may still carry both.

**Test.** `a_command_from_before_the_reset_starts_nothing`.

**Cost.** None.

**Tried.** At first the last reset counted. Under random orders on real processes, a second reset 46 ms after a reset and start then took the start back.
So each copy remembers the writes that an order only repeats, and the first one counts (`a_second_reset_does_not_take_back_the_command_that_followed_the_first`).
A holder that has heard only of the second still takes the start back.
