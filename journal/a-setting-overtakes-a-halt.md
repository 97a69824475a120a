# A setpoint or a permissive overtakes the halt before it

**Showed.** A client saved `.MODE = 0`, and only then `.SP = 100`. With 10% loss, in 4 rounds of 40 the valve went from 40 to 100%, where manual then held it.
In the same way a locked-out pump ran for up to half a second when its permissive was granted, and a valve opened when the value that had it tracking was cleared.

**Cause.** Only orders [waited for a look](a-start-overtakes-its-permissive.md) at what was saved before them. But a setting can move machinery on the strength of an earlier write too.

**Fix.** `line/src/driver/kinds.rs` says what a write can do, by comparing it with the value that control has.

- A loop's setpoint or tuning, and a value that lifts an interlock, grants a permissive, ends tracking or clears an alarm that a block reads is a release, like a start.
- One that only forbids something is a halt, and waits for nothing. So is one that sets every interlock that reads it.
- A holder that only stand-ins back can have no look. When it [replaces a survivor](a-survivors-settings-outlast-its-token.md), it takes each setting as it comes until it has been refreshed,
  or the survivor's superseded one would stay in use.

A point that an actuator follows does not wait: no halt applies to such an actuator.

**Test.** `stories/overtaking/settings.rs`. An older story required a holder that nobody hears to use a setpoint within a cycle, which is this bug. It now requires that of a hand station,
and of a setpoint behind a start that waits for its chain.

**Cost.** [A round trip for each such write](../docs/cost-of-the-fixes.md).

**Tried.** To let a setpoint go on after some seconds with no look. If no copy hears another, the valve then moves after all. A holder that withholds it is no worse off than one that has missed it.
