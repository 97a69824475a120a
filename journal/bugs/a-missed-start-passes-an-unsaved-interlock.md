# A missed start passes an unsaved interlock

Seed 114 of `stops_through_tokens` found it in the simulator, and it was the only failure of 400 seeds, though a failure ends a sixth of the search. It has not been tried on real processes.

The holder is cut off from the log, and misses a saved start of a motor. It then carries out an interlock of that motor, which it cannot save. The motor is off, so nothing trips.
Somebody clears the interlock, and the holder gets the start and the clearing in one step, within the start's 5 s. The motor starts. In their true order the three would have tripped it.

By reading: the pin rightly lets the later write lift the interlock, and the motor then judges its start by the writes that the log has after it. The interlock is not among those. If the start comes in an earlier step than the clearing, the motor stays off.

It was not patched, since that would have been one more rule of pins. **It ended with** [overrides](../decisions/whatever-goes-round-the-log-is-an-override.md): a stop outlasts every entry that came before the log was told of it, so the start meets the interlock.

**Test.** `to_clear_an_unsaved_interlock_lets_no_earlier_start_through`.

That was not quite enough. If the stop is listed, and the holder then gets the start and the clearing in one step, no entry has the stop. So a stop counts as written just before the entry that ends it. `a_missed_start_meets_an_unsaved_interlock_that_ends_in_the_same_step` fails without that.
