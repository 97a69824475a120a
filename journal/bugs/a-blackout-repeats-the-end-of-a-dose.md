# A blackout repeats the end of a dose

**Found by** a developer, by reading.

**It showed** as a timed dose that began again after a blackout and a resume. The generated test had excused every step with a blackout. Once it did not, it also found that a blackout during a hold lost the 3 s for which a feed had run on before the safe state.

**Cause.** Only a phase's outputs were in the record, and only when it was held or asked for a report.

**Fix.** A phase's [checkpoint](../decisions/a-phases-checkpoint.md) is overwritten each second.
The first fix entered a report with three timers every 10 s, and set them again by trial scans. It repeated up to 10 s, and missed timers that had run out, stages and sums.

**What no node can know.** Take two histories. In both, the nodes last save anything at time t, lose their power, return a minute later, and find the valve shut.
In one, the valve lost its power with them. In the other it kept it, and stood open until its watchdog tripped. Every disk and every later reading of the valve is the same, and the doses differ by the watchdog's time.
So no count is right in both. The batch counts none of that time, holds, and says so. The checkpoint's age adds up to a second, which a save in every cycle would cut to a cycle and a sync, for ten times the writes.

An independent reading agreed that the watchdog's time is a limit, and that second a choice.

**Still open.** `a-large-phase-repeats-more-of-a-dose`. A checkpoint of over 1 kB is saved less often. There is none over 32 KiB, or under protocol 14.

**Cost.** That of the checkpoint.

**Fixed by a redesign.** [A dose is an interval](../decisions/a-dose-is-an-interval.md). No node can know the amount, so a person says it before the resume.

**Test.** `a_blackout_repeats_no_part_of_a_dose`, in `crates/control/tests/line/owners/timed.rs`.
