# A value keeps its meaning

**The choice: each deed carries what its line's points have meant, and the log has a renewal that is no write.**

## The problem

[Comparing two revisions](what-a-revision-keeps.md) left five holes, which outside tests and a reading of the code found.

- A point that was removed and put back had no earlier side to compare with.
- A new unit got its new version from a write. That beat an absent survivor's write, which had been confirmed.
- A point that nobody had written could not be written so, if the file's number changed too: control would have taken the new number under the old unit.
- `apply --stopped` has no entry in which to write.
- A write, a force or a start that a revision overtook inside its copy was tried again in the new unit.

## What was chosen

`Meanings` lies at the end of each deed. For each written point that has left, it has the unit and the enumeration. For each whose meaning has changed, it has a count of the edit, and the numbers that now stand for other members. The plan reads it, running or stopped.

Every copy asks the log for a `Renew` of the points whose count the log lacks. That changes only the version which readers get and conditions name. Until it is committed, the copy refuses conditions on those points. Control never hears of it, and a survivor's write is ordered against real writes alone, unless it is one of those numbers.

## What was rejected

Only the last design was built.

| | Why not |
|---|---|
| The meaning in the log, beside each value | A stopped line's plan cannot read the log, so a returning choice would still open the wrong valve. Each line would also need an entry at its first start |
| A suffix on the version's text, with no entry at all | It must stay after later writes, so one batch's points get different versions, and a repeat no longer gets its first answer |
| The renewal inside the revision's entry | A stopped revision would need a second path |
| Telling a respelling from a real change of unit | Units are free text |
| Converting a returning choice | It could be done, since no program reads a dormant value. But a stopped line could not, and one rule for all choices is easier to learn |

## Costs

- Protocol 15 has one more operation and one more part of the state. Until an upgrade is finished, a new unit is still renewed by a write, which drops an absent survivor's as the plan says.
- A survivor's 110 °F can become 110 °C after the plan was read. The plan warns of that while a copy is away, and the engineer's next write beats it.
- A condition that is read in the milliseconds before the renewal fails needlessly. `null` no longer names a never-written point once its meaning has changed.
- A stopped revision can no longer remove or rename a recipe's parameter, or change its unit. A running line can, between batches.
- A deed grows by a few bytes for each removed tag, so only the last 20,000 runs of tags are kept.
