# A dose is an interval

Code: `crates/control/src/batch/clock.rs`, `feed.rs` and `questions.rs`; `Modbus::unconfirmed_feeds`. It builds on [declared owners](equipment-has-declared-owners.md).

## The problem

Nine open bugs gave a timed dose the wrong amount, and the record said nothing. Control kept one number, and had to guess it whenever no node had seen the valve: a rack that dies with its gateway looks just like one that feeds until its watchdog.
A blackout repeated up to a second and a watchdog, and all that a survivor had dosed. A cut-off that shut the valve did not stop the timer.

## Options

| Option | Result |
|---|---|
| A better guess | Two histories look the same to every node, and their amounts differ by a watchdog |
| Hold at every upset | A takeover would hold every dose |
| **Count what is confirmed, bound the rest, and ask a person if the bound is wide** | Chosen |

## How time is sorted

| Since the last step | Counts as |
|---|---|
| The feeds were on, and are confirmed on | fed, through any takeover |
| The same, after a silence in which nothing changed | fed, once the device answers. The prototype called this doubt, which would add up over a long dose on a busy network |
| They went safe under a gateway that ran throughout and heard its device | fed, up to the safe state |
| An opening or a closing is unconfirmed, the device is lost, or they are found shut | doubt, up to a watchdog |
| Only some of the feeds were on | doubt. A default clock may name two ingredients, of which one went on alone |
| The phase asked for none | the phase's time, but not fed. The prototype stalled on any pause of 2 s |
| A blackout | doubt with no bound, since nothing says what a survivor did |

The gateway remembers a scan that lacked its device's word until the next command, so a holder that returns learns of silences that it missed. Only a switch counts as unconfirmed. A loop's output changes in every scan, and on a slow device would never be confirmed.

## The person's answer

The prototype took the amount with the resume. That needed a new field in three interfaces, and settled one step of six. It is now an ordinary question of the record, so the command line, the console and OPC UA had it already, with the first answer winning and its author's name.

**The answer is not added to the clock.** That was our first plan. But the checkpoint may be from before the timer's first call, or from an earlier stage, and a timer that starts after the jump repeats its whole dose.
So the phase runs that stretch again in real time, with its feeds kept shut. It costs as long as the doubt was wide. The same serves a rollback that goes back to a checkpoint, which used to repeat a second.

## Wrong guesses

- A dose was complete in the scan that shut its valve. A device can miss that command, so it now waits one scan for the confirmation.
- An overrun was looked for only at `Done`. A settling time hides it, so each feed's end is judged.
- What the phase asked for was not in its checkpoint. The generated test's seed 17 fed 5.9 s of 4 before the safe state, had a blackout, and completed without a word.
- An opening that was sent to a silent device counted from its scan, if the next scan had the device's word. Five of the first 300 fresh seeds were a cycle short by that. Such a cycle is now doubt.
- The holder's measure of a restarted gateway's downtime can lack a cycle, which put seed 106285's count just outside its interval. That cycle is now doubt too.
- A phase that is `Restarting` in the record may have fed, since its `Running` waits for no save.
- `Restarting` could last while the logic said so, though its time stands, so a timed wait there never ended. It now lasts one scan. A phase that never reads `State` does not wait in `Starting` either.
- We meant to refuse `MEMORY_LOST()` in a dose, whose logic would make up for the blackout a second time. To give it `FALSE` needs no edit.

## What remains

Timers that wait for a flow, and phases with several feeds, needed [more](a-dose-is-counted-again-as-it-was-fed.md).
A phase that an abort calls goes on from the lower end, and asks nobody. A quench of 6 s gave 9.1 s through a silent rack, and its record said 6 to 9.1. After a blackout its record has no upper end.
