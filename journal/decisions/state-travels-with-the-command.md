# State travels with the command

**Problem.** A takeover moved the right to command, and not the controller's memory. The successor started each loop from the output that
the gateway reported, solved the integral from one noisy reading, restarted every timer, and guessed from display values which orders had
been carried out. It also computed nothing until the point plane had brought a majority's settings. So takeovers walked P-only loops off
their operating point, a valve that an interlock had shut could open again, and [the usual takeover lost a cycle](../README.md).
Each of those had a rule to patch it, and each rule had a case that it got wrong.

**Choice.** The blocks behind one gateway are one pure function, `Section::step(state, inputs) -> state`. The state is a row of 64-bit words: outputs,
integrators, filters, ramps, timers, latches, and the settings in use with their versions. A command is a patch to that row. The gateway commits the
row and the outputs together, without reading more than the outputs. It is the one place where something irreversible happens, so the state is fenced for free.

## The rules

1. A scan names the last state that the gateway committed. A holder believes that only of a scan that shows its own fence.
2. A command names the state that it descends from, and the steps in between. The gateway obeys it only if its own state is one of those, and
   every step that it would newly commit comes from a scan younger than `max_input_age_ms`.
3. The safe state, and a device found elsewhere than it was left, are counted. A command that has not seen the count is not obeyed.
4. A gateway whose fence rises sends its state to the fence's owner, unasked, in pieces that are acknowledged separately.
5. A gateway that restarts has no state. A holder goes on from the last one that it sent, if it has held the same epoch throughout.
   Otherwise the start is *approximate*: it waits for the saved settings, starts from the devices' outputs, and raises an alarm.
6. What control tells the point plane follows from states that a scan has named as committed.

`checks/modelcheck/src/commit.rs` checks rules 1 to 3 and 5. Each is needed, but for the first half of rule 2: a holder that keeps the
others sends nothing else. The gateway checks it all the same.

## Where the plan was wrong

**"Reject a command unless its parent is current" halves the cycles on a slow network.** At a round trip of 150 ms, the second scan leaves before
the first command arrives, so it names the same parent, and its command is rejected. At 400 ms, three in four are. So the holder goes on from its
last *sent* step, and each command carries every change since the state that the scan named. If one is lost, the next commits both steps at once, exactly as if
they had been obeyed in the same instant.

**My first way to end steps in flight was wrong twice.** It allowed five, and then gave them up on a guess and began again from the named state. The model broke that in 15 steps: a
scan names the first of two steps that were given up, the second arrives, the gateway restarts, and the holder restores a state that lacks an obeyed step. I added a rule of doubt.
A hostile reader then found that steps ended by count and not by time, so a lost command that had taken an order to run was committed by the next one, an hour later. A third rule
would have patched that. Instead the gateway now refuses any step whose scan is too old, whichever command brings it. A later scan that does not name the first step in flight is then
*proof* that none of them happened, so the count, the guess and the doubt all went.

**No checkpoints.** The plan had a checkpoint spread to the standbys, so that the gateway's answer to a fence would be small. But a blank state is all zeros, and a
setting is stored as its difference from the file's value, so a whole state is a patch to the blank one. It is a few datagrams, and what changes in every cycle
is most of the first. I guessed that a checkpoint would save next to nothing. [Measured](standbys-that-run-every-step.md), it saves nothing on a healthy network, about 10 to 20 ms of the
mean gap on a bad one, and 126 ms when every line fails at once into a full queue. It costs a sixth more of the lease plane's bytes at all times, and by my arithmetic about 100 MB for 60 lines. It is not built, and
is the next step if the gap on bad networks must shrink.

**A point may be both control's and the operators'.** The plan split them, which would have renamed `.TRIP`, `.CMD`, `.MODE` and `.ACKED` for every display and script.
[Replies and orders](replies-and-orders.md) keeps one name, and gets the same ordering.

## What else the state settles

- **A setting never goes back at a takeover.** The state has each setting's version, and a successor takes only later ones. So it waits for nothing in the point plane.
- **How long the settings have gone unconfirmed is a timer in the state,** so a chain of holders that each lack a majority cannot put off a saved "stop" for ever.
- **A value from behind another gateway is kept in the reader's state, with its age.** The age does not count from its arrival. A report that shows our fence, or names our
  command, was stamped after we sent them, and that bounds how old any stamp of that gateway can be. It needs no field in any message.
- **A patch that is too large for a command,** such as a recipe that retunes every loop, or a whole state for a restarted gateway, goes ahead as a snapshot in acknowledged pieces.
  Commands go on meanwhile with the old settings, and the step that takes the new ones is a small patch to the snapshot. At first I stopped computing until it had arrived. The same
  reader showed that the gateways would depose such a holder, and that each successor would start the same transfer again.
- **A loop without integral action keeps its bias** through a bad reading, tracking, the safe state and a device's return, and glides back to it in about ten seconds.
- **A panic cannot be caught,** since a node aborts on one. So no state and no input may make a step panic, and a test feeds it random words. A loop whose numbers stop making
  sense goes to manual by itself and raises an alarm.

## Sizes

On the generated line, one gateway has 75 loops, 15 motors, 50 alarms and 100 actuators (`cargo test -p baton-control datagram -- --nocapture`).

| | Bytes |
|---|---|
| The outputs alone, as a command carried them before | 400 |
| A patch in a steady cycle, outputs included | 394 to 400 |
| The largest in the minute after every setpoint stepped by 5% | 721 |
| The step that takes 75 new setpoints | 1,754 |
| A whole state, with every setpoint written | 3,440 |

Differences are short because an integral is held in fixed point, timers keep their starting time, and the words that change in every cycle lie together.

## What the review and the simulator found

Besides the two above, the reader found that a latched loop with a failed transmitter refused every manual move; that a valve which tracking had opened reopened after the safe state; that
alarms outside the fingerprint could shift a state's words; that two epochs of one round could give two replies one version; and that a huge duration in a report aborted each holder in turn.
Each is fixed. The simulator then found a deposed holder that began its old epoch again from the snapshot meant for its new one, and so never had a state.

A third reader attacked the rewritten parts, and found one unasked move: after an approximate start, a pump in automatic whose device had yet to answer missed the safe state, which is told only once, and so
started by itself later. There were also two ways to lose an entry of the alarm journal. Once the ring was full, a successor took the first
state that it saw of any alarm that the ring did not name for old news, so an alarm that rose with a takeover or a restart was never entered. It now compares with what the points showed at its election.
And it noted nothing until the point plane had brought the ring, so an alarm that came and went meanwhile lost an entry. Changes now wait for their numbers.

What that reader could not break: 270 simulated restarts of a gateway in the middle of a recipe, some with a handover or a second restart, on healthy, busy and lossy networks, all resumed within 1.91 s with the new setpoints. And no acknowledgement that was
written the instant its alarm showed was taken back, in 480 simulated runs on four networks and 24 with real processes.

## What is left

- A line with one gateway loses its lease while that gateway restarts, so it always starts approximately. So does a line whose gateways all restart together.
- A value from another gateway is judged by its age when the step is computed. The command may be obeyed up to `max_input_age_ms` after that.
- That age is a bound, about a round trip and two cycles. Above a round trip of about 250 ms such values count as bad although they are not, unless the limit is raised.
- An order that is given at a copy which has not heard the gateway for 5 s is refused. It is still answered "saved", and then taken back, in those first seconds, or if its batch also holds a stop or a setting.

## A thousand takeovers on real processes

`scripts/measure-takeovers` puts 256 loops of each kind, with 1% noise, through 250 each of kills, stalls, cuts and handovers, beside an undisturbed twin line. One run each, on a machine that was
heavily shared. The figure is the integrated error above the twin's. Two steady lines differ by up to 1%.

| | P-only | PI | PID | Cascade | A timer of 600 s |
|---|---|---|---|---|---|
| Before | +3,215% | +141% | +225% | +218% | never ended |
| After | +0.04% | −0.06% | +0.06% | −0.82% | 600.7 s, through 954 takeovers (the twin's: 600.8) |

The gap's median was 170 ms, and its worst 212. [The plot](../../docs/takeovers.svg) shows both runs.

## Repeats that kept a queue full

A story put a 1.5 s queue on a link with a quarter to spare, and stalled every copy for 3 s. With other random draws it failed in 20 of 48 runs, and output was broken for up to 9 s. The
displays were blamed first, and the story was replaced with one about them alone. A count by kind of message showed the cause: commands were 100 to 200 kB/s, against 31 when healthy.
A gateway sends its 270-byte scan again until it is answered, and each copy of it drew a command that now carries up to 1,100 bytes.

| Tried | Draws that fail, of 48 |
|---|---|
| Fewer of the holder's own reminders | 20: a wrong guess, since the gateway asks for the repeats |
| No scan in answer to a late command | 10 |
| No repeats with 6, or with 4, steps in flight | 20, 6 |
| Half a cycle more between repeats for each step in flight | not counted: a deaf gateway then moved the line in 30 draws, against 12 |
| **With 2 or more steps in flight, 50 µs between repeats for each byte** | **0** |

A single lost command is still repeated at once. The first story is back, unchanged, beside the second.
