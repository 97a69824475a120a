# A holder succeeds itself

**Choice.** A gateway's restart still brings an election, and no gateway obeys the new epoch while another may obey the old. But the holder now makes no sound gateway wait for an unsound one.

## The problem

[A floor](floors.md#cost) was met by an ordinary takeover: fence everybody at once, and wait for the slowest. That is right when output has stopped. Here it had not.

## Each change, and what it gains

These are the simulator's longest gaps, in ms. Each history exercises one change.

| History | Gap at | Change | Before | After |
|---|---|---|---|---|
| The only other voter's link takes 150 ms | a sound sibling | Fence only once the votes are in | 237 | 100 |
| A third gateway's takes 60, 200 or 350 | the same | Put off each fence by its lead over the farthest gateway | 156, 204, 404 | 100 |
| A third has a write that never ends | the same | It tells of the fence that it hides, and does not complain | 1,232 | under 200 |
| A second restarts 1.3 to 1.5 s after the first | the first | A later life's question ends the grant to the last | 2,806 | 1,808 to 2,008 |

The last two skip a grant, though a write may still be on its way to a device. So they hold only for the copy that made that write, and not behind a pair, where the new epoch may choose the other writer. The voters keep the grant for anybody else.
The lease's model already allows both: its claimants know of a fence as soon as it is raised, and a restart ends a life's quotes. It had no writes in flight, so a story shows that another copy still waits. [They were added later](a-second-reading-of-members-ceilings-and-pins.md#a-holder-that-succeeds-itself).

Lives have no order, and a question may be a straggler from an earlier one. So it carries the fence that its life found on disk. Every floor is above what earlier lives found, which orders the two with no clock.

## What failed, and what was not built

- **Skipping the hung write gained nothing by itself:** the gap was still 1,232 ms. That gateway complained, a standby took over and had to wait for it, and then the next did, for as long as the write hung.
- **To let one holder use two epochs at once** would remove every wait. But "no gateway obeys an older epoch once any has obeyed a newer" is what the audit and the pairs rest on.
- **No election when every copy can rule out a token** would not help a rebooted machine, whose own copy cannot.

## What remains

A gateway is without commands from its own fence until its own answer has brought the next. Over a link of 200 ms its gap is 294, as before. One with a write in flight waits for that write.
A second gateway that stays dead, has a partner, or has lost its disk and log still puts off the first one's return, to a gap of 2.8 s.
