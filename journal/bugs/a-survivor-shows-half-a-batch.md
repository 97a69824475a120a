# A survivor showed half of a batch that it had missed

**Found by** an outside test.

**How it showed.** A copy missed a saved batch of two points, and became the survivor. It gave the new value of the point that control uses as `unsaved`, beside the old `value` of the other. A client that prefers `unsaved` saw half of the batch.

**Cause.** A gateway's state has only the points that its section uses. The survivor cannot tell which others the batch wrote, and vouched for them all.

**Fix.** While control uses a missed value that is not known to be [all of its write](a-reseed-saves-half-a-batch.md), every point with no `unsaved` value has only `last_known`, and is `stale`. Clients know that form from a survivor that has restarted. It ends once those values are written again, or a majority returns. An independent reader proposed this.

| Other way | Why not |
|---|---|
| Drive on the old batch | An actuator would go back to an older setting, though the majority may return with the new one |
| Drive on the new value, and show the old | An operator would see a setpoint that is not in use, just when asked to check it for a reseed |
| Put every written point into the gateways' states | A state travels with each cycle's command, and a line may have 200,000 such points |

**Tests.** `a_survivor_that_has_a_part_of_a_batch_gives_the_other_points_only_as_last_known`, and `a_survivor_vouches_for_no_other_value_beside_a_part_of_a_batch`. The first replaces a test which asked that the two points be equal even with `last_known`, which only driving on the old batch could meet.

**Cost.** Such a survivor gives no `value` for points that the batch never touched.
