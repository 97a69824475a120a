# A batch keeps its recipe

## The problem

An engineer changed one number in a step that no batch had reached, and all twelve running batches were held. Once resumed, each went on under the new number, so its record was of neither recipe.
Control read the recipe from the running revision, and kept a word for each of that recipe's steps.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Refuse a revision of a recipe that is in use | None | A plant whose kettles overlap could never be revised |
| Keep the old revision while a batch needs it | Two layouts in every node, and a rule for when the old may go | No |
| Keep the whole recipe in control's state | Up to 36 KiB for each unit, copied in every cycle. A blackout loses it, so the record needs it too | No |
| Write it into the record, and read that when a step is due | About 0.5 kB for each batch of the example | Chosen |

The *plan* has names and no ids. Its lines go through the outbox like any others, 768 bytes at a time, and no step begins until the last is saved.
The state has two words for each of 64 steps, and one for each of 32 amounts, by position. These belong to no recipe, so every revision carries them.

While some recipe of the running revision has the plan's digest, control uses that, and reads no record. Otherwise it decodes the record, but only in a cycle that follows a new line, or while a step waits for equipment.
A cycle with no news now does less than before: it no longer lists the steps that can begin, nor works out the recipe's digest.
It copies about 150 more words for each unit. Six virtual hours of `baton try` on the example's kettle, alternately, on a busy machine, gave these microseconds for each cycle. They include other changes of control:

| | Before | After |
|---|---|---|
| Waiting for a sample | 14.5, 14.0, 13.3 | 13.7, 17.0, 13.9 |
| With no batch | 7.2, 8.0, 8.2 | 8.7, 9.0, 10.7 |

The second row looks worse. A profile of that case did not repeat it: the batch's six largest functions had 3,666 samples before and 3,608 after, and the copying of the state 1,202 and 1,263.

## Phases are not copied

A phase is equipment logic. A fix of one must reach the running batch, as it does in DeltaV and FactoryTalk Batch. So after each revision of the unit, control asks once whether the plan still fits the phases, and holds the batch if not.

- `baton check` proves that parallel steps share nothing, but only of the new recipe. An old plan may run two phases at once that now move one valve. So control checks that again, when a step begins and at a revision.
- An input that a step leaves out is in the plan with its initial value. Otherwise an edit of the phase's source would have changed an amount in silence.
- An input's type is in the plan as a digest. An enumeration may gain members at its end.
- I forgot that a fixed amount has a unit, which is its sensor's. An outside test moved a scale from kg to lb together with its step's amount, and the running batch weighed its old 540 in pounds. Such a revision is now refused while the unit may have a batch.
- A complete step's phase must stay too, since it may have left a motor to the batch.

## What remains

- A plan of over 10 KiB [takes some cycles to enter](../bugs/a-revision-meets-a-batch.md), and a revision in those leaves the batch with no copy. It is held until a rollback.
- A holder whose log lacks the plan's lines begins no step until it has them. It could not have saved that step's line anyway.
- `baton apply` still refuses to remove a parameter of the running recipe, or to change its unit. The batch would now survive that, but a start that is saved and not yet taken would not.
