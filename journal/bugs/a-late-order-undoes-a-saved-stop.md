# A late order undoes a saved stop

**Showed.** While a gateway was cut off, a running motor was stopped or locked out, and then ordered to run or reset. When the gateway returned the
order was too late, and control put back the value from before the stop. The motor ran on. At an approximate start, a late reset counted too.

**Cause.** Control hears only of a point's newest version, so it never saw the stop.

**Fix.** The copy that takes a stop adds `.HELD` = 1 to the batch, and to a lock-out `.LOCKED`. Only control clears these marks, by a reply, once it
has carried out a later order. An order that does not count goes back to the mark. A hidden register would have served while there is a state, but
control cannot reply to one, and a blank state must know whether the stop still stands.

An unshelving could be lost in the same way. Its mark is `.SHELVED` = 24, a shelf that is wholly spent.

**Test.** `an_unshelving_stands_when_the_shelving_after_it_comes_too_late`,
 `a_stop_stands_when_the_order_after_it_comes_too_late`, `a_lock_out_stands_when_the_reset_after_it_comes_too_late`,
`a_trip_stands_when_its_reset_comes_too_late`, and in the simulator `a_stop_that_is_saved_while_its_gateway_is_cut_off_outlasts_a_late_order`.

**Cost.** Every motor has `.HELD` and `.LOCKED`, so an existing line's file has up to two more written points for each. Points are kept by name, and
the disks need no change. A start that is followed at once by the loss of the state, before its mark is cleared, ends in a stop.
