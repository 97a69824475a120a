# Batches, with a record in points

*This is the first version, which was never released. Its rules stand. Its record, and what counted as saved, were [rewritten on the log](batches-on-the-log.md).*

Resin is made in batches, and a batch had to live in an outside script that was not redundant. On the systems that we read about, a switchover can hold a batch or give its last commands again.
[Exact state](state-travels-with-the-command.md) already makes a takeover invisible to a program. What was left is the blackout: **a dose must not be given twice, even when no exact state survives**, and a record must
outlast every node. [The guide](../../docs/batches.md) says what came of it.

## The record is the only thing that is saved

| Option | Why not |
|---|---|
| A recipe is a program, with `latch` | After a blackout it starts from its first step, with a full kettle |
| Keep each step's state in a written point, as a motor keeps its trip | Each reply is saved by itself, so a blackout can leave the new batch's number beside the old one's finished steps. And a record would be a second mechanism |
| Make the record's ring settings of the section | 24,000 more words in every step, and in the snapshot that a takeover fetches |
| **Change a batch only by entering a line, and recall it by applying the saved lines again** | Chosen |

One function, `apply`, gives each line its effect, whether it is new or recalled, so the two cannot disagree. What operators see is worked out from the same lines, at any copy. A line names things by their points, whose ids and
names outlast every revision, so it needs no strings, and no copy of an old recipe.

1. New lines go into an **outbox** in the section's state. So they are committed with the outputs, and a successor has them.
2. From committed states, the holder makes **one reply with every unsaved line and the count of lines**. Whichever replies are saved, and in whatever order, the count with the highest serial has all its lines before it.
3. The next step is told how far the record is saved. A phase may run only once that covers the line that let it. `Starting` exists so that the tare is before that line. What it assigns is thrown away.
4. A blank state is given the last batch's lines, applies them, and holds.

So a step that the record does not show has moved nothing, and may begin. One that it shows as running has done all, part or none of its work, and waits for an operator, with the tare that makes the rest calculable.

## What counts as saved

A new holder is told of writes that *may* have been saved, so that it misses none. To see a line there proves nothing. So **only a reply of the holder's own, in this epoch, lets a phase run**: it hears of that only from a
majority's disks. A successor saves the outbox again. A survivor saves nothing on a majority, so under a token no step begins. We weighed letting the survivor's disk count. But if it died, and the others came back with a restarted
gateway, they would recall an earlier step and charge it again.

The other way round, a recall can be too early. A successor's refresh can end before its fence arrives, and in between the old holder can save a line and open a valve. So a recall is **provisional** until the holder is known to have
every saved write, which is 5.5 s after its refresh. The hold logic runs at once, but nothing is saved, so no phase can run. If the count has moved by then, the batch is recalled again. The price is that the record shows the old state for those seconds.
This rests on the rule by which a holder drops settings that were never saved, and is no stronger than it.

## Holding never waits

Only `Running` and `Restarting` wait for a save. But an outbox is finite, and a hold that could not be entered would leave a hole. So whatever can wait, such as a new step, a question or an alarm, does wait while over 32 lines are unsaved, and
what cannot has a bound: six active steps of twelve variables, each held, stopped and aborted. The outbox has that length. Lines that are saved are blanked, and cost a snapshot nothing.

An operator's hold is a write, and [control uses only saved values](only-saved-values.md). With a majority's disks stalled, it does not arrive. We did not build a second way in for it.

## Smaller choices

- **A valve is shut unless a phase opens it in this scan.** The usual way is for hold, stop and abort logic each to shut it, and one that forgets, faults or is removed by a revision leaves it open. The price is that a scale which
  misses one reading shuts the valve for that scan.
- **An order names its target:** a batch's number, or the line of the hold or the question. A deadline alone would let an answer to the first sample count for the second. Each order has its own point, so a hold cannot overwrite an abort.
- **The name travels in the order's own write,** in hidden points. A list of changes that is kept elsewhere would have to be saved and joined separately. If two people's orders reach one scan, the first has no name.
- **A revision that changes a running recipe holds the batch.** ISA-88 would have it go on with a private copy, but its phases can change too, and an old recipe on new phases is no safer. Renaming `Tare` holds it as well,
  since the dose would otherwise count from zero.

## What found what

- The simulator's hundred batches passed at the first run, through 1,009 strikes: 359 takeovers, 869 changes of gateway and 485 revisions. The worst dose was 1.4 kg over. Doses are judged from the valves' positions.
- So did a hundred on real processes, in twenty kettles at once: 77 strikes, 27 holders and 26,431 writes by a client in four minutes, on a shared machine at a load of about 55. Both of these have one failure at a time.
  With up to five at once, blackouts and a lossy network, 60 batches were held 131 times and restarted, and none repeated a dose.
- Its blackouts failed at first, in four runs. A single gateway's simulated devices have no watchdog, so the formalin ran until the gateway was back, to 2,775 kg, and the scale stuck at its top. The story
  now shuts the valves after 3.5 s, as a pair's devices do, and also at once. The example had a real fault there too: it would have fed urea for ever to a scale that could not say "enough".
- A review found a dose that was given twice. A holder that was outranked and elected again went on asking for saves in its old epoch, for one round trip. The new epoch's refresh then showed it that reply, unsaved, and it
  took that for proof. With every disk stalled the urea ran, and after a blackout it ran again: 1,277 kg, recorded as 540. It now asks nothing between an election and its refresh.
- **A second reading** asked what happens if a scale is zeroed during a hold. The example would have added its whole tare. And a revision that took away all of a unit's phases left an open valve open, since the code that
  shuts it went with them. That now happens as the state is carried over.
- Five of the rules here are among [those that are removed in turn](../../checks/sim/README.md#removed-rules), and a story catches each. They have **no model check**.

## Not built

Branches in a recipe, batches that span units, pausing at breakpoints, a phase run by hand, and BatchML. The ring is 8,000 written points for each unit, which suits a few kettles on a line and not hundreds.
