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
| **Work out what a scan can assign in each state** | Chosen. It needs 330 lines, and the compiler still knows nothing of batches |

The compiled code is walked with `State` and `Done` known, and all else unknown. An assignment in `Held` is refused if `Running` cannot reach it, gives another value there, or does not have the choice that leads to it. One that asks for rest is let through.

Three first tries were wrong. `AND` and `OR` are jumps, so `KG > 60 OR State = Held` was unknown in both states, until a jump told what its condition was. `A OR State = Held AND B` reaches a statement that `Running` reaches too, so ways that hang on a new choice are marked.
And `IF State = Running THEN Started := TRUE; END_IF; Pump := Started` looked like a hold's logic, until both walks began from what a scan at work leaves.

It misses logic that goes by the index of an array, or by a string. It refuses `T(State = Running, …); FEED := NOT T.Q`, which by its text feeds throughout a hold, and would repeat the whole dose.

## A wait in `Restarting`

It could have waited as in `Starting`. But `IF State <> Starting THEN Done := T.Q` would then wait for ever, a timed wait needs a clock that a dose must not count, and the loop that was to cool the kettle is safe until its phase works. A wait in `Running` has none of that, so `check` names that edit.

## What a hold's phase changes

| Option | Result |
|---|---|
| The batch keeps what its complete steps asked, and asks again | It would undo a setpoint that a person had trimmed since, and restart a motor that a person had stopped |
| Refuse an `on` phase that shares with a step | A stirrer that a hold keeps going is the usual case |
| **Note the values as the hold's phase starts, and put them back** | Chosen. They go in that line of the record, so a blackout keeps them, and a reader sees them |

What a person sets in the hold replaces the noted value. For a motor only a stop does. A loop in manual has no point that holds its output, so the last stage keeps that, now for a paused step too. A blackout loses it, as for any loop in manual.
