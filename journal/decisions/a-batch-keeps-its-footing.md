# A batch keeps its footing

## The problem

Control held a batch for a list of harmful edits, and let it go on after a rollback. Outside tests found five edits that the list lacked, one of which sent glue into another batch's paint.
The way back had rules of its own: a second kind of recall, counts that caught up, motors that were taken back. One of those started a skipped step's pump, with no revision at all.

## The options

| Option | Verdict |
|---|---|
| Add the five edits | The list cannot be completed |
| Refuse every change of a phase but its statements | Nearly. A mended statement often needs a new variable, and that harms nothing, so private ones can be added |
| Refuse only for the phases of the running recipe | The points do not say which those are once the recipe has been edited, and any phase can be run by hand. A wrong guess would now ruin a batch |
| Refuse the same on a stopped line | Nobody can say there whether a batch is unfinished, so no phase could ever be edited |
| Refuse on a running line, and have control compare one digest | Chosen |

A phase's *footing* is its inputs, outputs, bindings, equipment, `needs`, `on` and `through_hold`. A unit's is its vessels, what they own, and the phases that halts call.
A running line refuses a change of any while the unit has a batch, or its state is unknown. The exception is a revision that gives up the unit's gateway, or a dead one could never be removed.

A batch's record has the digest of its unit and of its steps' phases, and each step that of its own. If one differs, the batch is held for good. A private variable that has gone is found from its checkpoint.
A batch that 0.4.0 began has no digest, and gets one when it is first recalled.

## Why a rollback does not free it

The hold notes the motors that the resume must start, and can only note those that the foreign revision still gives to the batch. After a rollback it would run on unstirred. Mending that is what the deleted code did.

## What it costs

- A phase cannot be rebound under a batch. The way round is a new phase, a skip and a run by hand.
- A line whose batches overlap must let them run out before such an edit.
- `baton apply --stopped` can cost an unfinished batch. Its plan says so.

## Why the generated tests missed it

Their revisions only removed a phase or edited a recipe, and never asked whether `apply` would take them. One now writes a dose anew, with any way to feed, and each edit must be refused or leave every other judge content.
