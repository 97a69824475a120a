# Correcting a held batch

## The problem

A batch that missed its specification could only be aborted. An operator needs to change an amount, skip or repeat a step, or dose a little more, and the record must say so.

## How a correction reaches control

| Option | Verdict |
|---|---|
| New written points: a kind, a step's number and up to 32 values | 35 points and 200 words for each unit, read in every cycle. A step's number means another step after a revision |
| The points of the next batch's amounts | A correction that is not taken would go to the next batch |
| A bookmark in the log, with names | Chosen. Control looks for it only while the batch is held |

Control alone judges a correction, and enters its verdict in the record. The copy only saves it and reads that verdict, so no rule exists twice. It does refuse wrong names and spans first, by the same functions, to keep slips of the pen off the record.

A correction names the line at which the batch is held, and enters a new one. So it is taken once, a repeat at another copy finds it, and a resume from someone who has not seen it is void.

A bookmark has no date, and no halt makes it void. That does for what starts nothing. To run a phase by hand takes two moves: the bookmark readies it, and a write of `.RESTART` that names *that* line starts it.
This write lapses, is refused under a token, and loses to a later hold, as every resume does. A plain resume names another line, and so never runs it.

## Running a phase while a step is half done

| Option | Verdict |
|---|---|
| Run it as a hold's phase, with the batch still held | Its loans are worked out when the file is checked, for four phases at most. The batch's stirrer would stand during a dose |
| Let the half-done steps run beside it | `baton check` has proven nothing of that pair. A drain would run during a charge |
| Run the batch, with those steps still paused | Chosen. It is also what a repeat needs |

## Wrong guesses

- **A paused step's request stands.** If its pump is the unit's, the running batch would have run that pump with nothing to stop it. So whatever a paused step can move stays safe.
- **So does a skipped step's.** I first put its requests back at the skip. But the hold's loans restore them at the resume, and a blackout can lose a reply whose line it keeps. Now the line itself withholds that equipment, so a recall does too.
- **Steps waited only for their direct predecessors.** Skipping the middle one of three would have begun the third beside the first. The plan now has every step that one waits for, however indirectly.
- **Any line about a phase set its step's state.** A late report of a dose that had been cut short would have turned a repeat into a skip.
- **I compared only what two phases move.** An outside test held the example's kettle halfway through its urea, and ran the formalin by hand. The paused dose goes by the kettle's scale, so it counted the formalin: 239 kg of urea went in, and the record said 540.
  The two phases share no actuator and no sensor, and no file says which valve moves which sensor. To follow a reading into a phase's variables would be exact, but needs an analysis of data flow that the compiler lacks. So any waiting step that uses a reading's value refuses it.
- **The banker's rule leaves shared equipment out,** because a step that has it ends by itself. A paused step does not. The same test deadlocked two reactors by a repeat, with the header in one's paused transfer and the feed tank in the other's hands. Such a repeat is now refused.

## How it was checked

The generated test of ownership has an operator who corrects at random, among its takeovers, blackouts, trips and silent racks. Its judges at the rack are the same, and a new one follows the record's order of steps.
400 further seeds passed, with 677 sets, 498 skips, 325 repeats and 336 runs. Six earlier seeds had failed in two judges that knew no corrections: one answered a skipped step's question, and one took a step by hand for the start of another's dose.

## What remains

- A soak or an adjustment of pH could safely wait, though it reads a sensor. It must be repeated from its beginning.
- A repeat is refused if a later step that is half done uses the same equipment, though a loan could make that safe.
- A phase that copies an input when it starts does not see a new amount. The record shows the input and the result.
- A plain valve has no block by which a person could take it. It is run by hand with a force, or by its phase.
