# A reseed saves half of a write

**Found by** an outside test of the fixes.

**How it showed.** A reseed keeps only a part of a write of several points that its survivor had missed: the values that control uses. Release 0.2.0 lost all of it.

**Cause.** The survivor saves what it has from the gateways' states, which hold only control's settings.

**Two histories look alike.** In one, the missed write was `{SET: 100, P1: 100}`, and in the other `{SET: 100, P1: 7}`. Control uses only `SET`. After the disks are lost, every running node has the same bytes in both, so the rest cannot be saved. Only the part that control uses could be given up.

| Design | Why it was not built |
|---|---|
| Give up all that the survivor's log lacks, as 0.2.0 did | [A valve goes back by itself](a-reseed-drops-what-its-survivor-drives-on.md), and so does a value that holds an interlock. That bug is worse |
| Mark each setting in a gateway's state that came with a point which it lacks, and give up those | The same valve goes back if it was part of a recipe. It is no cure either: after `{X, Y}` and then `{Y, P1}`, giving up `Y` leaves half of the first write. A holder that has only a snapshot cannot work out the mark |
| One such mark for a whole section | One missed recipe then takes back every setting of the section |

**Fix.** None. It is the price of moving nothing at a reseed.

**Test.** `a_reseed_keeps_a_missed_batch_whole_or_not_at_all`, which is expected to fail.

**Cost.** None.
