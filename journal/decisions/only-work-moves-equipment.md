# Only work moves equipment

Code: `crates/model/src/config/programs/paused.rs`, `crates/logic/src/foresight`, and `loan.rs` and `plain.rs` in `crates/control/src/batch`.
It completes [equipment has declared owners](equipment-has-declared-owners.md).

## The problem

An outside test found five wrong answers around holds and resumes. The last stage was right in each: nothing was on without an owner. But it says only *whether* an actuator may move.
*Where* it moves is in written points, each of which has one value and several writers. In all five, something that was not at work had a say:

| Who spoke | And so |
|---|---|
| A paused step, by logic that it kept for `Held` | a pump started at the resume, and a cooling valve never opened |
| A step in `Restarting`, which is no work either | a feed opened at 95 °C, without its wait |
| A hold's phase, after its hold | a flush pump ran on under the next step |
| A paused step's clock | the hold's stirrer stopped |

So there are two rules. **A phase has no logic of its own for a state in which it does not work,** and `check` refuses any. **A hold's phase only borrows.** The clock needed one condition.

## Logic for `Held`

| Option | Result |
|---|---|
| Drop what a paused step assigns | `IF Full AND NOT Seen THEN Pump := FALSE; Seen := TRUE` may fire in the hold, and the pump would then never stop. Plain points were dropped so, which was a sixth bug |
| Run the logic twice, and compare | That is the guess that owners replaced, and it names no edit |
| Refuse a phase that names `Held` | It misses `ELSE`, `State <> Running` and `Pump := Done`. It refuses `Report := State = Held`, which the example has |
| Refuse any assignment that depends on `State` | That is nearly every phase |
| **Work out what a scan can assign in each state** | Chosen. It needs about 450 lines, and 200 for the refusals, and the compiler still knows nothing of batches |

The compiled code is walked with `State` and `Done` known, and all else unknown. An assignment in `Held` is refused if `Running` cannot reach it, gives another value there, or does not have the choice that leads to it. One that asks for rest is let through.

We checked it against 3,000 random programs, each run with every input in both states. In 447 the second state turns something on that the first does not.

| The walk | Missed, of 447 | Refused needlessly, of 2,553 |
|---|--:|--:|
| as it first landed, when it passed 20 cases that we had written | 49 | 205 |
| with a mark on values that are known but differ, and with the choices that only `Running` has | 2 | 353 |
| and with assignments that only `Running` overrules | 0 | 356 |

Most of those programs compare `State` several times, as no phase does. Among the example, the outside check's kettles and all the tests' phases, it refused only those that were written to show these bugs.
One more try was wrong: `IF State = Running THEN Started := TRUE; END_IF; Pump := Started` looked like a hold's logic, until both walks began from what a scan at work leaves.

It can miss logic that goes by the index of an array, or by a string. It refuses `T(State = Running, …); FEED := NOT T.Q`, which by its text feeds throughout a hold, and would repeat the whole dose.

## A wait in `Restarting`

It could have waited as in `Starting`. But `IF State <> Starting THEN Done := T.Q` would then wait for ever, a timed wait needs a clock that a dose must not count, and the loop that was to cool the kettle is safe until its phase works. A wait in `Running` has none of that, so `check` names that edit.

## What a hold's phase changes

| Option | Result |
|---|---|
| The batch keeps what its complete steps asked, and asks again | It would undo a setpoint that a person had trimmed since, and restart a motor that a person had stopped |
| Refuse an `on` phase that shares with a step | A stirrer that a hold keeps going is the usual case |
| **Note the values as the batch is held, and put them back** | Chosen. They are a line of the record, so a blackout keeps them, and a reader sees them |

What a person sets in the hold replaces the noted value. We first counted only a stop of a motor. But then a resume stopped the stirrer that a person had just started again.
The batch's own motors are noted in every hold, so one that the safe state has tripped runs again once it is reset, as a step's does.

A loop in manual has no point that holds its output. The last stage keeps that, now for a paused step too, and saves it in `.MAN`.

An `on` phase that set the setpoint of its unit's jacket was accepted, and cooled nothing, since a held batch keeps that safe. It must now own what it moves.

## The generated test

It had judged only that nothing is on without an owner, and none of the five breaks that. It now also judges that each actuator is *as was asked*: by the complete steps while the batch runs, and by the hold's phase while that works.
Its lines have a hold's phase that shares motors, loops, valves and feeds with steps, and a second unit on the pump. It also forces outputs, and takes phases away by a revision and rolls that back. Logic for `Held` is left to the test above, since no such file runs.

| It found | In | Fix |
|---|--:|---|
| A loop in manual was shut after a resume, if its device had been out of reach | about 30 of 120 seeds | A missing output does not replace the kept one |
| A revision that took the hold's phase away left its orders standing | 4 of 120 | Every request has the words for its noted value |
| A gateway's restart, just as a hold's phase began, left the stirrer off with no trip | 1 of 240 | A motor counts as newly ordered in its first free step too |
| **A dose completed after 0.5 s of 4,** with its valve shut, since a revision had put back its request. A person's write did the same | 9 of 1,200 | A feed is asked for until the phase itself says otherwise |
| **A valve that had lost its owner stayed open,** since control's own last write of its request came back from the log | 2 of 1,600 | Such a write does not replace a later one of control's |
| A dose that was taken away and rolled back forgot what it had fed, and asked nothing | 2 of 1,600 | Its amount is then in doubt |
| A rollback while a rack was silent ended the count of an open feed | 2 of 1,600 | The recall waits for the device, or its watchdog |
| After a rollback two units had the shared pump | 1 of 1,600 | The resumed step waits |
| An abort that was held after a rollback took no resume | 1 of some 7,000 | To go on with an end needs nothing of the recipe |
| Nor did a batch whose phase was suspended while its recall waited. Our own fix above had brought that | 3 of some 6,000 | Only the recall takes note of the rollback |

The judge was wrong too. It took a force just before a step's work for part of its dose, and judged valves that no phase owned. Our first remedy, to count no forced time, failed one seed in a hundred. It now takes either.

10,000 fresh seeds then passed, from 300,000 on: 197,324 doses, 23,982 intervals, 9.3 million cycles under a running batch and 2.3 million under a hold's phase. A seed takes about 0.4 s of one core.

## What the next outside test found

It wrote phases as engineers do, where the generated ones have few forms. It found twelve wrong answers in ten minutes, most with one plain hold.

| Showed | Cause | Fix |
|---|---|---|
| 12.1 s of 8, with `T(State = Running, …)`, or a timer on a flow or a command | The paused scan reset the timer | No paused scan resets a running `TON` while a feed is asked for |
| The same after `Failed` | The readings of the last feeding were those that had failed it | Those are not kept |
| 424 kg of 200, from a sequence that sets `Done` once and begins again | It came to its end in the hold | A paused scan that would lose `Done` is not kept |
| `IF Done THEN Stir := FALSE` stopped the stirrer for good | `Done` is `TRUE` in a paused scan, and we had let orders to rest through as harmless | What a paused scan assigns waits only if one at work would assign it too |
| A feed in `leaves` stayed open, though its `ELSE` shuts it | The same guess, for what no hold shuts | Refused, unless it goes by the phase's `.STATE` |
| A resume restarted a pump that a `through_hold` step had stopped | Only a person could change a noted value | So can a step that works |
| A resume that failed at once kept the hold's flush running | The next hold noted the point before it was put back | It notes what was asked |
| An abort's phase ran a pump that it never asked for | The batch's equipment was never idle | It is, for an `on` phase |
| A step's output kept a valve open under the hold's phase | Only two outputs were refused | One output and any other owner are |
| An aborted hold left a loop in manual for the next batch | Only a resume put modes back | So does the end |
| A working step's stirrer stayed off after a hold's phase had stopped it | Its order counts once | It gives its orders again then |
| Two feeds on two racks got one answer, and acid had 9.3 s of 15 | They were taken to stop together | Each is asked about |

So control does run a paused phase's logic as if it were at work after all, up to three times more in a scan. But it only leaves things out by that, and never works out what a hold means.
`Done` could have been `FALSE` in a paused scan. Then `FEED := NOT Done`, the commonest line there is, would read as logic that opens a valve in a hold.

Two more were of doses. Time that a device confirmed after a gap jumped past the end of one feed, and was taken from the next: logic now sees it only up to that end.
And a rack that lost its power counted as feeding until its first timeout: its silence now lowers the interval's lower end by that much.

After these fixes 10,000 more fresh seeds passed, from 400,000 on: 197,717 doses and 24,087 intervals. On real processes the example's rack was safe in a hold at each of nine steps, and the batch still yielded its two tonnes.

## What remains

These were fixed later: [the count](../bugs/a-hold-resets-a-phases-own-count.md), [the feeds](../bugs/feeds-on-one-timer-end-together.md) and [the motor](../bugs/a-batch-runs-on-without-its-motor.md).

Logic that restarts a count of its own when its flow stops, and not by a `TON`, does so in a hold too. Feeds that share one timer end together, so one that ran on alone is long, and the record says by how much.

A rollback does not start again what its revision has put to rest. A motor of the batch that trips while the batch runs does not hold that: a stirrer that matters needs a phase that watches it, as the example has.
