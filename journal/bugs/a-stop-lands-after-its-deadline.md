# A stop landed after its deadline

**Fixed.** Test: `a_stop_at_a_copy_that_is_catching_up_…` and `a_stop_that_the_network_holds_up_…` in `stops_on_two_roads`.

**Found by** an outside test.

**How it showed.** A stop with a deadline of 200 ms went to a copy that was catching up, and was briefly cut off. It shut the valve after a later write had been saved, and was saved over that.

**Cause.** The deadline was looked at once. The stop was then offered to the holder for a second, and the holder knew of no deadline at all.

**Fix.** The stop is offered until its deadline, and carries that to the holder, which judges it on its own clock. See [the decision](../decisions/a-stop-has-one-identity.md).

**Why the tests missed it.** No story gave a stop a deadline.

**Cost.** A stop no longer gets through if a round trip to the holder takes over 0.3 s.
