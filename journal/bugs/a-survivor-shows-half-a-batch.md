# A survivor shows half of a batch that it has missed

**Found by** an outside test. It is still open.

**How it shows.** A copy misses a saved batch of two points, and becomes the survivor. It gives the new value of the point that control uses, as `unsaved`, and only the old one of the other. The `value` of both is the old batch, whole.

**Cause.** A gateway's state has only the points that its section uses. The rest of the batch is on no running node: [two histories](a-reseed-saves-half-a-batch.md) that differ only there look alike.

| Way out | Why not |
|---|---|
| Drive on the old batch | An actuator would go back to an older setting |
| Drive on the new value, and show the old | An operator would see a setpoint that is not in use, just when asked to check it for a reseed |
| Give the new value in a new field | The same, for every client that follows the guide of 0.2.0 |
| Put every written point into the gateways' states | A state travels with each cycle's command, and a line may have 200,000 such points |

None was built. [The guide](../../docs/points.md#a-survivor) says what such a survivor shows.

**Test.** `a_survivor_that_has_missed_a_batch_shows_it_whole_or_not_at_all`.
