# A machine may stay dead

## The problem

A line of three with one dead machine ran on, but any restart of another copy then needed a person: writes stopped at once, and output after 30 s. A replacement can take days, and a plant has a power cut or a reboot in that time.

[The log](the-ordered-log.md) could already take a silent copy out of its in-sync set. That was switched off, because the lease had a rule of its own. Each copy synced a ceiling in its own file, and a restarted copy needed running voters, every gateway's word, or every copy's file.

## The choice

**The ceiling is an entry of the log, and a copy that has been silent for 30 s leaves the in-sync set.** So one rule decides whether a restart may go on.

- A voter signs only below a ceiling that is committed. It is raised when half of its 65,536 rounds are used, so no takeover waits for it.
- A restarted copy that too few voters answer takes as promised the ceiling with which its first view opened, and has it raised.
- A voter whose ceiling has little room asks the other copies over the lease's own sockets. What it hears lets it sign, and never spares a raise.
- A reseed's view implies a ceiling at the start of its generation. Nothing need be saved after it, so a reseed can no longer be half done.
- No copy stands against a survivor that drives until the log has a leader.
- A migrated line starts in the era after all its old ceilings and fences. If most ceilings are lost, it starts in the next generation.

The `ceiling` file went, with its thread, the ordering of its removal against the point log's saves, the copies' pooling of their files, the survivor's answers for a reseed, and the state "most ceilings are lost".

## What it gives

In the simulator, on a quiet network, 74 outages of lines with 3, 4 and 5 copies and of a paired line, each with one or two machines dead for 31 s: reboots, empty disks, and blackouts with an empty or old disk.
Output and saved writes were back 1.2 to 1.6 s after the start, which is the silence of one lease. With no removal, all of these need a person.
With real processes under load (`baton drill dead-machine`, five such outages, on a machine with no idle core), the longest gap was 2.0 s, and 2.4 s on a paired line. That includes the outage.

`checks/modelcheck/src/ceiling.rs` puts the lease's promises on top of the log's whole model. A blackout of three copies with a bad disk takes 2,674,653 states. It also holds beside a copy that is out of sync, and on random paths with up to five copies.
An epoch is elected twice if a voter signs under a ceiling that is only appended, or reads it from its own disk, *even a sound one* (7 steps): it can know of a commit that its disk lacks.

## What no design removes

| These two histories look the same | So |
|---|---|
| C dies in a blackout. Or B and C saved a write that A missed, and B is now an image from before it | A and B wait for a copy that is in sync |
| A and an image of B return from a blackout. Or the same, after B and C had gone on without A | Either A and B may resume without C, or B and C without A, and never both. We chose the first: dead machines are commoner than long cuts that end just as another machine dies |

In the second case B and C still drive, and carry out a stop. An empty disk at A ends the wait and loses nothing.

## What was tried, and wrong guesses

| Try | Result |
|---|---|
| The ceiling as a named register, as streams' eras are | Not built. A change of members must open a generation inside `State::apply`, so it is a field, with an operation of its own |
| The ceiling in every renewal | Not built. It costs bytes in every cycle for something that changes once in 32,768 rounds, and a claim would need it too |
| A stand-in gets no word from a gateway that only a token has driven, since it has no ceiling to take | A machine that rebooted beside a copy which had just died stayed dark once its token ended. The stand-in now takes the ceiling less a quarter of its headroom, which needs no raise. That is an estimate, and is not in the model. It is too low only if epochs reached that quarter while the log saved nothing, *and* the gateway's disk has lost an era. |
| Raising the ceiling only when a copy takes it | A takeover on a slow provisional line took 2.02 s. A copy that hears too few others now raises it during its silence |
| A stand-in that answers no starting node | Not built, for [the reasons found with floors](floors.md) |

The one takeover that now waits for the log is on a provisional line whose holder dies while a standby restarts and a gateway is dead. On the congested network, so many took over 2 s, with each change added to those above it:

| Change | Late, of 120 | Of 480 |
|---|---|---|
| None | 9 | |
| The provisional election begins at once if a gateway is missing. We guessed that its start was the cause | 7 | |
| A view's first appends repeat as fast as its election's messages | 6 | |
| A new life's election does not take the network for lossless, which it cannot know for two seconds | 3 | 13 |
| Nor do its other repeats, and a claim that waited for the ceiling is answered when that comes (not measured apart) | 1 | 4 |

The last two were measured with five seconds in place of two. With all of them, [gateways that wait after a blackout](../bugs/waiting-gateways-are-driven-late.md) were driven late in none of 600 draws, against 17 before, and in none with a slow clock.

That still left 15 of 1,200. We meant to let a provisional view imply a raise, as a reseed's does, but traced eight late runs first. In each the election began after 1.1 s or more, not 0.6: the restarted copy had heard the holder once, and took it for a witness for a second.
Counting only the witnesses that it still waits for leaves 1 of 1,200, at 2.03 s. So the implied raise was not built.

A survivor cannot append, so a token that opens a generation is no longer noted on its disk. The gateways' fences and the arbiter's records have it, and a full disk no longer keeps such a token from driving.

## Vouching on a note in memory

A copy that crashes and restarts within 30 s of another's death still waits. Could it vouch for its disk, if a note in memory-backed storage, made before each acknowledgement, matches?

The log's model has that option (`Notes`). It holds in 176,518 states if a note never goes back. It loses a committed write in 9 steps if the note is as old as the disk, and that takes only one bad node:
a virtual machine that goes back to a snapshot with its memory, or a copy that ran on a spare machine and returns to the first, which never rebooted.
Nothing in the machine tells either from a crash. Baton promises to survive one old image, so **this was not built.** `restart = "provisional"` remains for plants that accept the risk.

## Why it was merged late

Its own stories, its test with real processes and 1,000 seeds passed. But it changes which messages a starting line sends, and so every older story's losses and delays. In each of its last four whole runs, one to three of those failed, and mostly different ones.

| Story | Finding |
|---|---|
| `a_gateway_that_dies_during_a_takeover_on_a_saturated_network…` | 2.08 s in 1 draw of 2,400, and the story has 400. Not traced, and not measured without the change |
| `recipes_one_after_another_on_a_slow_link_cost_no_cycle` | Fails in 5 draws of 24, with and without the change. The copies' heartbeats of full size coincide with two windows of pieces. Staggering them helped little: 3 draws of 24 reach 200 ms, against 4. Four variants of the pacer's growth changed nothing. It is the known issue `recipes-on-a-slow-link-cost-a-cycle`: of 24 seeds, 5 have a gap of 200 to 205 ms |
| `a_successor_keeps_the_line_while…`, `a_stream_of_recipes_does_not_keep…` | Each failed in one of the four runs. Not traced |
| `a_line_set_to_wait_does_not_take_a_dead_holder…`, `a_spell_that_takes_all_that_the_wait_leaves…` | Failed in the last run, the only one with staggered heartbeats. Not traced |

When it was merged, one story of 882 failed: the one of recipes on a slow link. Of 16 other draws it failed 4 without the change, and 3 with it.

## Logs that have no ceiling

A log of format 7 had its ceiling in a file beside it. Opened as it is, it would elect old epochs again.

| Option | Verdict |
|---|---|
| A starting copy reads its old file, and has the log raised above it | The file may be empty or old, so the copies would have to pool them: the very rule that this removes |
| Jump to a far generation | A token's generation is in no log, so none is known to be far enough |
| **Format 8, and `baton upgrade migrate` gives every log one ceiling** | Chosen. It has all the files and fences in one place, and the line is stopped for the new protocol anyway |

The old files go first, so the old release cannot use an epoch after an interrupted run. A log that is migrated later gets the others' ceiling, since a higher one would let its copy sign what no quorum has saved.
The new field comes first in the state, so the conversion only inserts bytes, and needs no second set of types.

## Reseeds and provisional elections in the model

`checks/modelcheck/src/log/branches.rs` adds both to the log's model. Three of their four rules matter only after two or three elections. Random paths found none of three such stories in two minutes, and every step of three elections is too much to search.
With each election as one step (`strides.rs`), each takes 5 to 7 steps. Two reseeds among three elections, with a write, hold in 15,851,774 states.

The model knows no gateways, and so confirms a limit: a copy that missed a reseed can elect beside a bad disk. We guessed that the gateways already prevented it. [They did not](../bugs/a-copy-that-missed-a-reseed-goes-on.md).

## For changes of members

`State::ceiling` is a pure function of the entries, so a step can open the generation above it. Take a reseed's generation into account, as `Node::ceiling` does. `Notice::Ceiling` is the one way by which the lease hears of it.

One fix came before the rest. On a provisional line with an old disk, a copy could say that it serves before it showed a write that had been salvaged meanwhile.
