# Admitting a gateway

*Replaced by [floors](floors.md).*

## The problem

After a token, stop everything. Empty the survivor's data, and one gateway's data and log. Start the copies and that gateway. It obeyed epoch 8,201 after 68,719,476,738.
The promise that epochs never fall has no condition, but we had given it [a page of exceptions](a-gateway-with-an-old-disk.md), and the outside check and the simulator both knew them.

Our reason had been that a gateway which waits for everybody is kept dark by one dead node. That overlooked a third party. The arbiter has counted every token, and its count is on a disk that no node shares.

## Who can remember

Before any gateway obeys a token, three parties have synced it: the arbiter, the survivor (in its ceiling), and every gateway that the token names. A gateway that has forgotten
knows neither which copy was the survivor nor which gateways were named. A token may name only itself. So:

| The gateway's disk | It starts when | Because |
|---|---|---|
| has no fence | every other node has answered, and either every copy *vouches* or some sibling has a fence | any of them could be the last to remember |
| has one, which may be old | most gateways have answered, itself included; or every copy vouches | it cannot tell an old disk from a sound one, so this is the price of every restart. One dead node must not stop it |
| either | the arbiter's *pass* reaches it | the arbiter knows |

**A copy that has lost its disk does not vouch.** It may have been the survivor, and its peers, from which it catches up, need never have heard of the token. That is how the epoch above fell: every copy answered, in good faith.
So it answers `Incomplete` to a gateway until that gateway, having started, has told it its fence. This must outlast a restart, so a mark is saved in a spare bit of the ceiling. It goes once every gateway
has reminded the copy, in the same write that raises the ceiling over what they said (`lease/src/copy/reminders.rs`).

**A pass** names a line, a gateway, one of that gateway's stamps, and the arbiter's last generation. The stamp shows that it was signed after this life began, so it counts every token that an earlier life obeyed.
The gateway takes the *lowest* epoch of that generation as its fence. The highest would end a token that is in use at the other gateways. A pass lets nobody drive, and one that comes late or twice does nothing.
It travels through any copy that hears the gateway, since gateways have no API.

## Options

| Option | Why not |
|---|---|
| A blank gateway waits for every sibling *or* every copy, as we once built | It is the case above: every copy answered |
| It waits for every copy to vouch, and for no sibling | Exact while no disk is old. But a machine with a copy and a gateway could never be replaced without the arbiter, and a survivor's old disk breaks it in 14 steps |
| A copy with a lost ceiling does not vote until every gateway has reminded it | It needs no mark, but one dead gateway would cost the line a voter |
| One sibling is enough for a disk that looks sound, as before | On four gateways, an old disk and one sibling that was left out break it in 16 steps. The outside check does exactly that |
| Every start waits for every node | Closes all of the below, and makes every restart beside a dead node need the arbiter |

## What it costs

These used to start unaided, and now wait for a node or for `baton arbiter admit`:

- a blank gateway, while any node is away;
- a sound one, while a copy *and* half the gateways or more are away. On a line of two gateways that can be one machine;
- a sound one, while half the gateways or more are away, if a copy has lost its disk and has restarted since it last heard this gateway;
- blank gateways, if all of them are blank and a copy has restarted since it last heard them.

A new plant is not among them, because `init` writes each fence. `status` names whom a gateway waits for, and gives the command.

## How it is checked

The `token` model was changed first. It now has the survivor's disk, any number of bad gateway disks, reminders and passes. It holds with both gateways and the survivor blank at once, and with a gateway left out.
It also holds on *any* clocks while both gateways lose their disks, which was a stated limit. [The bounds](../../checks/modelcheck/README.md) are with the others. Each of the five new rules breaks G1 when it is left out.

The simulator's storms may now take the survivor's disk together with a gateway's, and roll back one of two gateways. They sign passes at random, and deliver them late and twice.
`stories/forgetting.rs` has the stories, and `commands/arbiter.rs` the first case on real processes. The outside check has no exception to this promise any more.
On six lines for 150 s of the episodes that spoil disks and forget tokens (seed 1, an optimised development build, a shared machine), it saw 32 tokens, 127 spoiled disks and 18 admissions, and no epoch fell in 394 changes.
It counted 28 waits of over 2 s by starting gateways, all within the table above.

Some checks had to claim less, because the system now waits on purpose:

- The audit and the outside check owe a starting gateway output once it can hear those in the table above. They used to owe it after one sibling, or on a line of two after none.
- Three stories had a blank gateway start while a node was away, or while no disk could know. They now admit it.
- Two helpers of stories began with the two gateways cut off from each other for good, so neither could start. That link is now whole. Neither gateway restarts in those stories, so it carries no epoch.
- The model no longer needs "silence, then learning" for a *lost* disk, since the survivor is always asked. That rule's test now uses an old one.

## Review

A second reader made an epoch fall again, within the faults that the promise allows. Take a line of *one* gateway, and an image of the survivor's disk from after the partition and before the token. Stop everything, restore the image, and
empty the gateway's data and log. No peer knows that the image is old, so every copy vouched, and the gateway obeyed 8,201. The table of options names this very weakness, but with no sibling the rule that we chose *is* that option.
The model had an old survivor only beside three gateways. The story's image was so old that the peers found it out.

A copy cannot tell that its disk is old, but it knows whether it has restarted. One that has heard a gateway at work in this life has that gateway's fence in memory, whatever its disk holds. Any other answers `Restarted`, which is good enough for a gateway
with a fence and not for a blank one. So a gateway's disk can still be replaced unaided under running copies. If a copy restarts meanwhile and no sibling has a fence, it takes the arbiter, and the audit and the outside check no longer owe output there.

Two checks of the older rules used a lone blank gateway, which the new rule now stops by itself. They use an old disk instead.

`baton arbiter admit` also refused a script that did not give `--yes`. It now asks only at a terminal, since a pass lets nobody drive. No way was found to forge a pass, or to use one for another life, gateway or line.

## What remains

This was before [eras](../bugs/an-image-can-hide-a-generation.md), which closed the first two for most tokens.

The first three need a gateway whose data *and* log are both old, so that it has no sign of having forgotten, and a token that no majority has followed yet.
In each, the gateway sees exactly what it sees after a harmless restart, so a design can close it only by waiting in that restart too.

| The model's counterexample | Steps | It looks like |
|---|--:|---|
| The line has one gateway, and the survivor is away | 10 | a restart beside one dead copy |
| The survivor's disk is old too, no peer notices, and the siblings are away | 14 | a restart beside a dead sibling, with every copy up |
| The survivor is away, and the gateways that make up "most" were left out of the token, and have been reconnected | 13 | a restart beside one dead machine |
| A token names one gateway of several. That one and the survivor are both blank, and those left out have been reconnected | 11 | one machine replaced, with every node up |

The last two break the operator's word that a gateway which is left out stays isolated. While it does, the forgetful one waits.

A pass is as good as the arbiter's count. If `arbiter/grants` is lost too, it carries only what the copy that asked knows.

One limit had nothing to do with tokens, and [has since been closed](../bugs/fast-clocks-let-a-majority-forget-an-epoch.md). With clocks beyond the margin, a copy's silent start can end before its last life's vote arrives. Two such restarts in one takeover let a
majority forget an epoch, and a gateway that then loses its fence obeys the older one (15 steps, in the `lease` model).

These rules were built into a copy of that model, on any clocks, with one gateway. None went into the product.

| Rule | Holds with | An epoch still falls with |
|---|---|---|
| A holder signs its own request first, and its restart ends the request | 3 copies and 3 restarts; 4 and 2, on sound disks | 4 copies and 3 restarts; 5 and 2 |
| Each promise is synced, so that every takeover waits for a disk | 3 copies and 3 restarts, on sound disks | 3 copies and 2 restarts, if one loses its disk. So with 5 copies and the first rule too |
| A voter that has answered a starting copy signs no request that its last life signed | 3 copies and 2 restarts | 3 copies and 3 restarts, since the voter forgets that too. So with 5 copies and the first rule too |
| The same, and a starting copy takes those bars over from whoever answers it | 4 copies and 3 restarts, with the first rule | 3 copies and 3 restarts. So with 5 copies and the first rule too |

Each only asks for one more fault. The second would let one stalled disk hold up a takeover, which needs no wrong clock at all, and the last two need every vote to name its voters' lives.
