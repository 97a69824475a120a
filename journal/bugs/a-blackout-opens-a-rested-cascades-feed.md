# A blackout opens a rested cascade's feed

**Found by** an outside test.

**How it showed.** An abort had shut a feed. After a later blackout it opened to 20%, with no batch.

**Cause.** Rest is not saved, and the inner loop was still in cascade. It worked to its least setpoint.

**Fix.** After a loss of memory, a loop in manual that logic assigns to may have been at rest. Each loop below it whose actuators are found in their safe states holds, until the upper one gets a mode or a `.MAN`. To hold them all would have frozen a jacket that an operator runs by `.MAN`. To save rest would have needed a new point for each loop. If a revision has meanwhile removed all logic for the loop, it starts as any other does.

**Test.** `the_loops_below_one_at_rest_stay_shut_through_a_blackout_until_it_is_given_an_order`, in `crates/control/tests/line/owners/chains.rs`.

**Cost.** Such a cascade also waits after a blackout if it was an operator who had put it in manual, and a watchdog that had shut its valve.
