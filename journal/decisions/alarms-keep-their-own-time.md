# Alarms keep their own time

**The problem.** In a flood alarms take turns, so that patches stay small. One that waited was watched by a second, cheaper copy of the alarm's logic, with one timer for a group of 64.
Outside tests showed three things that this copy missed: a later rise in the same group, a bad sensor, and a cause that went and returned.

**Options.** Only the last was built.

- More timers for each group. Any number under 64 loses some alarm.
- Raise whatever cannot be timed. That adds false alarms to a flood.
- Run every alarm's own timers in every step, and let only the changes of its points wait. Two bits say whether it differs from `.ACTIVE`, and whether it has been raised meanwhile.

The shared timer saved room in the patch. But a long patch is deflated, and timers that start or stop together move their words alike.

**Cost.** A patch now grows with the number of timers that start or stop in one step. The floods of 2,000 alarms still take under 3,500 bytes.
With 4,000 alarms of scattered limits, on a reading that jumps at random in every cycle, the largest patch had 2,867 bytes.
Protocol 14 lacks the first bit, so until a line uses 15, a cause that goes and returns within one wait is still not raised again. A delay that a holder of the last release was timing for a waiting alarm starts again at the takeover.
