# A drill of the unreleased work failed on a congested network

Commit `2be540f5081bfcda4a306c3293336814eca81eaa` holds unreleased feature work: gateways in pairs, revisions, programs, batches and history. **It is kept in history only,** and none of it is in the tree.

**Showed.** CI refused it for its drill `a_congested_network_stops_no_switch`. On the congested network, the holder and one gateway of each pair lost power together, and a partner had no command for 2,102 ms.

**Cause.** Not proved, and the drill was not run again, since it needs the pairs. The same fault without pairs was simulated: three copies, eight gateways with states of a real size, the congested network, and a power cut of the holder and four gateways.
On the lease plane of `f9d109e`, 2,000 seeds had a median gap of 1,486 ms, a 99th percentile of 1,724 and a worst of 1,942. After the fixes to [the queue](a-line-never-leaves-its-own-queue.md) and to
[the state's transfer](a-state-is-handed-over-one-piece-at-a-time.md) they had 1,485, 1,712 and 1,930. So neither of those bugs explains it.
What `f9d109e` does share is the small margin. The dead gateways' leases must be waited out, which leaves half a second for spells of loss that have no longest length.
A switch to a partner takes further round trips out of that half second, and is the likeliest reason why it did not suffice.

**Fix.** None in the tree, which has no pairs. That work should not return without a shorter way to switch after a takeover.
Its changes to failure detection and to transfers were read for fixes to carry over. Two ideas are here in another form: repeats that slow down while nothing answers, and waits that allow for a queue.
Its journal and most of its other changes to the programs of `f9d109e` were searched later. The fixes found there are in the tree: [an arbiter's unknown gateway](a-token-leaves-out-a-gateway-unasked.md), [shares that a change of tokens reset](token-change-resets-every-share.md),
[a pump that a woken gateway restarts](pump-restarts-after-a-stall.md), [alarms known by their places](the-journal-names-other-alarms.md), and [a gain that changes in a pause](retuning-bumps-a-paused-loop.md).

**Test.** `a_state_of_real_size_is_handed_over_in_time_when_the_holder_dies_with_a_gateway` has the same kind of fault, on a worse network.

**Cost.** None.
