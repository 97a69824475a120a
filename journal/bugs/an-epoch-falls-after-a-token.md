# An epoch falls after a token, at a line's only gateway

**Showed.** A line's one gateway obeyed a survivor. The survivor died, the gateway was restored from an image, and the majority returned. It obeyed epoch 68,719,476,738, and then 17.

**Cause.** One gateway of one counted as "most gateways", so after a wait it trusted its own disk.

**Fix.** [Eras](a-lone-gateway-stays-dark-when-its-holder-dies-too.md) have since replaced most of what follows, and its cost. At first, by default, it waited for every copy, or for the arbiter. So that a plain restart beside a dead standby needs neither, the holder may vouch for it instead.
A gateway co-signs nothing for 2 s after its start or a majority's new lease, and asks nothing for 1.5 s after its start. If it asks within 3.5 s (less the drift margin) of a lease that it obeyed, it can have taken no token in between.

The epoch can still fall if the survivor's disk is rolled back too, and no sibling answers. That looks like any blackout, so to close it every such start would need the arbiter.

**Tried.** At first a lone gateway also refused the word of a copy whose image had been found to be old. Then one restored copy in a blackout kept the line dark with every node up, and an image that nobody found still passed. So such a copy vouches, and only an empty or damaged one does not.
That is a trade. Nearly every real image is found, so waiting would close most of what is left, and the epoch can now fall though the line knows its witness to be unsound. But that takes a token and two restored nodes, and the survivor has stopped by then.
Waiting would cost every such line its output for one restored disk. The two runs look the same to every node, so no rule gives both.

**Test.** `a_lone_gateway_with_an_old_disk_waits_for_the_survivor`; `a_holder_does_not_vouch_for_a_gateway_that_had_time_for_the_quickest_token`.

**Cost.** Availability: a line's only gateway that was off for over a second waits for `baton arbiter admit` while a copy is away, or has an empty disk and has not heard it since. A very prompt token waits for up to 2 s. The holder's word rests on clocks within the margin.
