# A survivor shows half of a batch that it has missed

**Found by** an outside test.

**How it shows.** A copy misses a saved batch of two points, and becomes the survivor. It gives the new value of the point that control uses, as `unsaved`, and only the old one of the other. The `value` of both is the old batch, whole.

**Cause.** A gateway's state has only the points that its section uses. The rest of the batch is on no running node. The histories `{SET: 100, P1: 100}` and `{SET: 100, P1: 7}` look alike to the survivor, if control uses only `SET`.

| Way out | Why not |
|---|---|
| Drive on the old batch | An actuator would go back to an older setting |
| Drive on the new value, and show the old | An operator would see a setpoint that is not in use, just when asked to check it for a reseed |
| Give the new value in a new field | The same, for every client that follows the guide of 0.2.0 |
| Put every written point into the gateways' states | A state travels with each cycle's command, and a line may have 200,000 such points |

None of those was built.

**An attempt failed.** While control used a value that was not known to be [all of its write](a-reseed-saves-half-a-batch.md), the survivor gave every other written point only as `last_known`. That passed 224 stories of survivors, but seed 51 with `Flapping Logic Watchdogs LateWrites` broke G6: a copy that had never restarted took back values and versions that it had shown. It did so for every written point of the line, which the guide of 0.2.0 allows only after a restart. And `baton get` still showed the half, since it falls back on `last_known`. So it was undone.

[The guide](../../docs/points.md#a-survivor) says what such a survivor shows.

**It is a limit.** [Overrides](../decisions/whatever-goes-round-the-log-is-an-override.md) took the third way after all. A listed override is a part of a write too, so a reading needed a place for such parts. `value`, `unsaved` and `last_known` are now each whole, and `in_use` has what only a gateway knows.
The cost is the one in the table: a client that does not know that field shows the saved value, though with the quality `unsaved`.

That was first called a fix. A second reader, a model, showed that every display still has the half, and agreed that no design can have the rest.
