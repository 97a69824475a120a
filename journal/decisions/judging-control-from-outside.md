# Judging control from outside

**The problem.** The outside check judged who commands the actuators, and never what the commands said. A build whose successor lost every bias, ramp and
timer passed it. G9 and G10 were judged only by the simulator, against a reference that shares its code with control. A gateway logs outputs but no
readings, so nobody outside can run control again beside it.

| Option | Why not, or why |
|---|---|
| Read the sensors over HTTP, and compute the loops again | Displays are sampled and late. They do not say which reading a step used |
| Look for a step in the outputs at a takeover | An error can hide in a bias or an integral, and show no step |
| A Modbus device of our own, which knows what it was asked | It would be exact, but it is a second plant to write, and it changes the gateway's timing |
| **Add a unit whose sensors are constant, or copy an actuator** | Chosen. The right output then follows from the log alone. It needs only the line's file, and rides along in every episode |

[The rig](../../checks/outside/README.md#the-test-rig) has 13 actuators behind each gateway. Its pump trips on a level that it fills itself, so trips
go on happening while no write can be saved. With a written point as the cause, the faults that matter most would have stopped the test.

**Does it tell?** On one schedule, with the same 112 takeovers at a gateway, `2895020` broke C1 2,467 times and C2 113 times, and `f54dae7` neither.
[The report](../../checks/outside/REPORT.md#can-it-fail) has the rest. C8 and P13 have failed only on doctored records.

**Wrong guesses.** All showed on the first run. The record was judged again, not made again.

- That a loop is on its line at once after the safe state. It goes on from the safe position and glides back, as the guide says. C1 now demands that very glide.
- That the integral is control's clock. Across a gap of seven scans it took five steps, while the alarm's delay counted all seven. C3 now counts the gateway's time.
- That whoever gave the last commands is still the holder. It had restarted 0.4 s before, and C4 asked its new life for an alarm.
- The first exception to C7, for a latch that had no time to be saved, allowed 2 s. That hid the first real finding, in which the latch was 1 s old. Narrowed to 0.5 s, it hid the third.
  Baton no longer needs it, and it is gone.

**What it found** is in [the report](../../checks/outside/REPORT.md#findings), from finding 21 on. All the faults in control lay at a gateway's restart, where G9 promises least.
