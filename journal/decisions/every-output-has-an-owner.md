# Every output has an owner

**The choice: logic owns what it has set going only while it says so in every step, and one sweep puts to rest what nobody has spoken for.**

**The problem.** Outside tests measured batches at a rack of their own, and found over a dozen ways in which a held or aborted batch left a pump on or a feed open. The worst put in 542 kg of 300.
Four pieces of code each had to remember to stop something, and went by what the last scan had assigned. That was wrong after a stage that assigned nothing, gone after a blackout, and never run once a revision had removed the phase.
Only valves were sound, since they were swept in every step. Six more tests found wrong amounts, because a phase's clock counted the scans that ran, and not the time for which it fed.

Only the chosen options were built. The others were ruled out by the cases named beside them.

## Who stops an output

| Option | |
|---|---|
| Mend each place that forgets | A removed phase has no code left to mend |
| Treat a motor as a valve, off in any scan that does not assign to it | Sequences start a pump in one stage and stop it in another, as the guide allows |
| At a hold, stop all that the phase could command | It needs no memory. But a discharge that switches the stirrer off at its end would stop it at any hold. It is used only after a blackout, when nothing better is known |
| **A word at each output, which the owner renews** | Chosen. Silence is enough to stop it |

The sweep for an output runs just after the last block that assigns to it, so a hold costs no extra cycle. It acts once for a motor, so that an operator can then run it.
For a loop, rest is a state that lasts until the next order, because a loop ignores orders while its device is lost or forced.

A complete step hands its motors to the operator, as the guide had promised. So a recipe that starts a pump in one step and stops it in a later one must see to an abort between them itself.

## What a hold leaves of a loop

A flow loop in automatic must shut on an abort. A temperature loop that the abort has sent to 25 °C must go on. Both phases assign to a mode and a setpoint.

| A loop stays if the abort's logic | |
|---|---|
| assigns to its setpoint | `Sp := 30` at the top of a feed's phase would feed for ever |
| changes its setpoint | After a blackout it is 25 already, and a dribble changes it in every scan |
| **assigns what it would not if it were running** | Chosen. The scan is tried once more with `State = Running`, within what is left of its budget |

To compare values alone proved wrong both ways: [a dribble passed for the abort's own](../bugs/an-abort-leaves-a-dribbling-feed-open.md), and [a hold's own did not](../bugs/a-hold-shuts-the-purge-it-asked-for.md).
So another statement counts as another setpoint, and a difference counts only if it is still there when the state's logic is tried after `Running`'s.

Logic that lacks an input is tried with three stand-ins, and only setpoints on which all agree are kept. To track bad values through the machine would be exact, but would give nothing after the first `IF` on a bad reading,
which most phases have above their `CASE`. Three values can miss a narrow band, and the setpoint is then the one for a reading outside it.

## Time

| Between two steps | It counts |
|---|---|
| The phase ran, or missed a scan and nothing shut | all of it |
| The safe state came | `hold_ms`, and the batch holds |
| Its valves were shut, or its motor had yet to start | none |
| A valve shut and a pump ran on; a force; a trip; an operator's stop | the batch holds |

In the last row nothing says whether the pump is a stirrer or the feed. To stop the clock there would leave a batch waiting in silence, and would stop the phase's own timeouts.
To hold every phase would stop charges by weight, which are not in doubt. So the compiler says whether a phase reads the time at all, and a phase that reads the motor's state is left to deal with it.

A hold needs timers, so the clock cannot stand still in it. It runs ahead, and is put back at the resume. The work's timers go back with it, after [freezing them had failed](../bugs/a-hold-waits-for-a-frozen-timer.md). Any other is set to go on from what it shows, or a pulse that began in an hour's hold would last another hour.

## The upgrade

A holder of 0.2.0 must be able to go on from this release's state. So the new words exist only under protocol 15, and until then read as zero. The revision that finishes an upgrade carries the state by names, as any other does,
though [at first it crashed](../bugs/finishing-an-upgrade-crashes-the-line.md).
Until it, a line has only the fixes that need no new word. To pack the new facts into spare bits of old words would have served motors, but followers and setpoints had no word to share.

## What the generated test found

It runs random phases through random orders and faults, and judges by the actuators. In its first 700 seeds it found five mistakes in this design, after most of the outside tests had passed:

| Seed | |
|--:|---|
| 8 | A valve that follows a faulted phase stayed open for the 2 s that a follower allows a bad point |
| 36 | Each refused start of a pump counted as a cycle of feed |
| 45, 167 | An order, or a resume's, to a loop whose device was lost in that very scan was missed, and 2 s counted |
| 673 | A gap just before a step's first scan counted as feed |

Of fresh seeds, 100941 found a sixth: a flush valve stayed open into `Held` for half a second, because another gateway fell silent in the very scan after `Holding` had ended.

There is no model check of this, since a step is a pure function and no message has changed.

## Cost

A word for each motor, six for each loop, two for each timer of a phase, and three or four for each point by which logic moves machinery. They change only when an order does.
What a phase has timed outlasts a blackout in [its checkpoint](a-phases-checkpoint.md).
