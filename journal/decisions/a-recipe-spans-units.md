# A recipe spans units

Code: `crates/model/src/config/programs/trains.rs` and `crates/control/src/batch/vessels.rs`. It builds on [declared owners](equipment-has-declared-owners.md).

## The problem

An outside test engineered an emulsion line: a feed tank, a reactor and a thinning tank on one header. One product took three starts, six recipes and three records.
Phases could already own another unit's valves, but only for one step. Nothing kept a second batch out of a tank between two steps of the first.

## Who runs another unit's phase

| Option | |
|---|---|
| A master batch that starts a batch in each unit | Three records and three states. A hold would take a cycle or a saved line to reach each, and a blackout could recall them at different places |
| One batch for a whole train | The simplest, but two reactors could never share a tank, and the feed tank could not be charged for the next batch |
| **Each batch has its own copy of the phases that it can run** | Chosen. The sequencer, the record, holds and recall are as they were. A copy costs its variables, and shows itself in the phase's one set of points while its batch has the unit |

We first meant a step to name its unit, and the copies to follow from the steps. But then an edit of a recipe would take a tank's phases from a batch that is still in it. So the unit says what it `uses`.
A transfer needs two vessels. That could be inferred from what its phase owns, but one that only reads the other's scale would be missed. So it says what it `needs`, and `check` refuses one that owns a shared unit's valve without.

## No deadlock

| Option | |
|---|---|
| Take every unit at the start | A second reactor would wait for the whole of the first's batch, for a tank that it needs at the very end |
| Refuse recipes that take units in opposite orders | It cannot see a batch that began under an earlier revision, and refuses recipes that never run together |
| **The banker's rule** | Chosen. A step takes a unit only if its batch could then still end, after others have. It is 15 lines, and reads only the steps that are left |

It assumes that a batch keeps what it has until its end, so a step may wait that need not. Shared equipment is not counted: a step takes all of that at once, and waits for nothing while it has it.
To count it would keep a reactor off the header until the tank's last batch had left. A step that has the header and whose own logic may wait for a later step [is refused](../bugs/two-batches-wait-over-a-header.md).

That guess was wrong in one case, which an outside test found: a step that is half done waits, with the header, while an earlier one is repeated. That one waited for the feed tank, whose batch waited for the header.
Such a repeat is now refused if it could have to wait at all, since the other batch may take the tank only afterwards.

A unit passes on only when the line that gives it back is saved, so no blackout recalls two owners.

## After an abort

As it first landed, an abort gave a tank at once to the batch that waited for it, which then dosed into the spoilt product. With one unit a person decides that, by the next start.

| Option | |
|---|---|
| Leave it to a phase that checks the scale | The library's transfer does, but no dose can know what it should find |
| Keep the tank until a person releases it | A new order, for every route, and an ended batch that still has something |
| **The batch that would take it holds once** | Chosen. One that is started after the abort is not held, since a person has chosen that |

An outside test then skipped the transfer out of a tank, which was given back full. So a batch that has skipped or repeated a step, or run a phase by hand, leaves every vessel in that same doubt.

## Through a revision

A batch knows its vessels by the phases of its recorded steps. An outside test renamed a tank under a held batch, and took its `uses` away before a blackout. Each time the batch forgot the tank, and another dosed into its product.

| Option | |
|---|---|
| Record each taking by the unit's name | It survives the blackout, but not a new name for the tank, or for the batch's own unit |
| A batch that has lost a vessel blocks all | It stops unrelated units, and a renamed batch is not there to block |
| **Refuse the revision while the batch is unfinished** | Chosen. It also refuses some that would do no harm, such as the removal of a tank's phase that no step runs |

Should two batches still be found in one vessel, both hold, and say so.

## What it showed

The words of a phase were known across a revision by its `.STATE`. Copies share that point, so two batches would have swapped their doses when a revision put the units in another order. They are now known by their batch and their name.

The generated test gives three batches random recipes over three vessels and a header. Each opens valves to a percentage of its own, so the rack can tell whose a dose is.
700 fresh seeds passed, with 9,814 complete batches and 4,222 waits. A second form of it also skips, repeats and runs phases by hand. Its 40 seeds had missed the circle above, and seed 236 finds it.
