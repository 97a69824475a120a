# A setpoint or a permissive overtakes the halt before it

**Showed.** A client saved `.MODE = 0`, and only then `.SP = 100`. With 10% loss, in 4 rounds of 40 the valve went from 40 to 100%, where manual then held it.
In the same way a locked-out pump ran for up to half a second when its permissive was granted, and a valve opened when the value that had it tracking was cleared.

**Cause.** Only orders [waited for a look](a-start-overtakes-its-permissive.md) at what was saved before them. But a setting can move machinery on the strength of an earlier write too.

**Fix.** `line/src/driver/kinds.rs` says what a write can do, by comparing it with the value that control has.

- A loop's setpoint or tuning, and a value that lifts an interlock, grants a permissive, ends tracking or clears an alarm that a block reads is a release, like a start.
- One that only forbids something is a halt, and waits for nothing. So is one that sets every interlock that reads it.
- A holder that [replaces a survivor](a-survivors-settings-outlast-its-token.md) computes nothing while a setting that its refresh has brought waits for its look, or the survivor's superseded one would stay in use.
  One that only stand-ins back can have no look. It takes the settings that it has once its sources suffice, and no later ones.
- A motor in automatic that has just become free to start, in a step with other writes, is judged in the next step, as an order is.

**Test.** `stories/overtaking/settings.rs`. An older story required a holder that nobody hears to use a setpoint within a cycle, which is this bug. It [now requires that](../decisions/checks-that-were-changed.md#a-setpoint-at-a-holder-that-nobody-hears) of a hand station,
and of a setpoint behind a start that waits for its chain.

**Cost.** [A round trip for each such write](../decisions/what-the-fixes-cost.md).

**Tried.** To let a setpoint go on after some seconds with no look. If no copy hears another, the valve then moves after all. A holder that withholds it is no worse off than one that has missed it.

## What a second reader found

Each is fixed, and has a story.

- After a token, a holder took every setting without a look until it was refreshed.
- If its refresh ended before it found the survivor's state, it computed from the superseded setpoint for another round trip.
- With no fault, an automatic pump started in the step that stopped the pump that it needs, if its written permissive came in that step too.
- A value that sets only some of the interlocks that read it [waited behind a recipe](a-stop-waits-behind-a-recipe.md), since it was compared with itself.

Every setpoint also came a whole cycle late, in real processes only. The point thread woke the drive thread for orders alone, so a setpoint's look began with the scan that should have used it.
It now does so for every setting. `baton bench --case steady` gave a median of 145 ms from setpoint to actuator before that, and 62 ms after. No test holds it there.

The simulator's audit follows hand stations and not loops' setpoints, so no seed sees a setpoint wait. The second fault showed only when hand stations were made to wait as well.

## At a new holder

**Still open:** `a-new-holder-lets-a-setpoint-overtake`.

**Showed.** The change to manual is saved, and then a setpoint. A copy hears only the second, and nobody hears its points. In half a second the valve went from 30 to 32.4% after an approximate start, and from 0 to 42% after a survivor.
If that copy hears both writes, the valve stays.

**Cause.** In two places settings go on without a look. An approximate start takes all that had come by the end of the refresh, though the answers to that may be older than both writes (`give_as_records`).
And a survivor's successor takes all that has come once its sources suffice (`give_settings`).

**Test.** `a_setpoint_overtakes_nothing_at_an_approximate_start` and `a_setpoint_that_waits_at_a_copy_overtakes_nothing_when_that_follows_a_survivor`, both expected to fail.

**Tried.** No fix was tried. An approximate start could hold its outputs until those settings have had their look. So could a successor, but one that only stand-ins back can have no look, and would give no output.

## Hand stations

A point that an actuator follows waits for no look, so two of them can take effect in either order: `a_hand_station_does_not_overtake_another`, which is expected to fail.

**Tried.** With each such write as a release, that story passes. It does too if only a rising value is one. Both forms fail `a_stop_and_a_hand_station_do_not_wait_…`.
In the two stories a holder that nobody hears is given a hand station's write, and cannot tell whether it has missed an earlier one. One wants it to move, and the other to wait.
To wait is the worse choice: such a write is the only way to stop that actuator, and nothing says which direction does. It would go unheeded for 3.5 s, or for 30 s if no copy is in touch.
The first form also failed the audit in `dense_faults` and two stories of recipes, since a refreshed holder went on with an older value until its next look had ended.
