# An interlock trusts a block on a dead device

**Showed.** A feed pump had the interlock `MIXER.STATE != 1`, and a heater `FIC.OUT < 10`. The mixer's rack died. Eight seconds later `.STATE` read
`bad`, yet both ran, and an interlocked dose was done.

**Cause.** Only the display knew of the loss. Conditions, and other gateways, read the block's last value as good.

**Fix.** A block says in one word of the state whether it can vouch for its `.STATE` or `.OUT`. Conditions, other gateways and the display all go by
that word. An outer loop's `.OUT` is bad too while the valve at the end of its cascade is lost.

**Test.** `an_interlock_on_a_block_whose_device_is_lost_trips_after_two_seconds`, and the two beside it.

**Cost.** None.
