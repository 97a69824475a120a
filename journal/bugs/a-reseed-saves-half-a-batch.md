# A reseed saved half of a write

**Found by** an outside test of the fixes, and again by the outside check of the promises (seeds 172101 and 172103).

**How it showed.** A reseed kept only a part of a write of several points that its survivor had missed: the values that control uses. Release 0.2.0 lost all of it.

**Cause.** [An earlier fix](a-reseed-drops-what-its-survivor-drives-on.md) had the survivor save all that it has from the gateways' states. Those hold only control's settings, and nothing said what else each write had.

**Fix.** One spare bit beside each setting in a state says that its write had no other point. The survivor keeps that bit on its disk with the value. A reseed saves those values, and every halt. It gives up the rest, as 0.2.0 did. Where the bit is unknown it is clear: under protocol 14, and for a value that its holder had from a snapshot.

We first took this for a limit, since the rest of the write is on no running node. That shows only that the write cannot be kept whole. It can still be given up whole.

| Other design | Why it was not built |
|---|---|
| Give up all that the survivor's log lacks | A stopped machine could start again, and every valve would go back, even after a plain write of its setting |
| Refuse the reseed until a person accepts the half | The runbook of 0.2.0 would stop working, and the half would still be saved |
| Mark the writes that lie wholly in one section | After `{X, Y}` and then `{Y, P1}`, giving up `Y` leaves half of the first write. Writes of one point have no such chains |
| One position for each section, of its last write that had other points | One missed recipe would take back every setting of the section, such as a program's switch that was written by itself |

**What remains.** Keeping only the halts [reopened shut valves](a-reseed-reopens-a-shut-valve.md), so a value is now given up only if that opens nothing. Any other is kept though the rest of its write is lost, as a stop acts though the rest of its write is refused. The histories `{VALVE: shut}` with `P1: 100`, and with `P1: 7`, leave the same bytes on every running node. So either the valve opens by itself, or the write is kept in part.

**Tests.** `a_reseed_keeps_a_missed_batch_whole_or_not_at_all`, and the stories in `reseeded_batches.rs`.

**Cost.** A valve that a missed write of several points has opened closes at the reseed, even if control uses all of those points.

**Ended** by [overrides](../decisions/whatever-goes-round-the-log-is-an-override.md). A reseed now saves no part of a missed write, and moves nothing. What control uses of it is listed beside the saved values, until a person writes those points. The choice between an opened valve and half a write was false: it assumed that control must use what is saved.
