# A paused copy obeys a handover after its deadline

**Found by** a developer, as a remainder of [another fix](an-order-undoes-a-later-one.md).

**It shows** if the copy that is to take the line is paused. The handover fails, and that copy takes the line when it wakes, unless the holder has changed meanwhile.

**Cause.** The deadline stops the invitations at their sender. One that waits in a socket has none. By reading, so it is with a switch's request to a paused gateway.

**Fix.** A copy answers an ordered invitation with a stamp of its own, and obeys only one that quotes that stamp and says how long after it the order lapses. So no clocks are compared. A holder that is stopping invites as before, since nobody is told that such a handover failed.

**Cost.** One more round trip for an ordered handover, during which the holder drives on.

**Test.** `a_handover_that_has_waited_in_a_paused_copys_socket_is_not_made_after_its_deadline`.

## The switch

A reader found that this page left two cases open, with no test. The simulator showed the switch to be late in two ways.

- **Its request had no date.** It now quotes the writer's last stamp, and lapses at the deadline or after two leases. That takes no round trip, since every copy has such a stamp. A copy that has sent one refuses only once it has lapsed.
- **An order that the writer had taken stood for ever.** With the writer and two copies paused for 2.9 s just after the request, 9 runs of 24 switched on waking. A writer now forgets the order after a lease without a holder, unless it is drained.

If the order still stands when the wait is over, the 409 now says so, as it did only during a dose.

## What remains

We expected any pause of a successor to make a handover late. At 60 moments, 30 µs apart, none did: the invitation lapses after three cycles, and a claim is outbid.
**It is late if the successor's clock is paused with it,** at 24 of those moments, from its answer to its claim. That is `a-paused-machine-obeys-a-late-handover`. So is a switch at such a writer.

The paused node sees no time pass, but the others do, so this is no limit. A cure needs the voters to judge the order's date, both when they back a candidate and when they promise. That changes every election, and was not begun so near a release.
The takeover itself is safe, and costs what any handover does.

The simulator pauses a node only between two steps. A real one that is paused between choosing to claim and sending might finish late too. That was not tried.

**Tests.** The stories in `pairs/late_orders.rs`.
