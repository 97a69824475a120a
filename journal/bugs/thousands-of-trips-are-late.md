# Thousands of trips at once are late, and stop output

**Showed.** With a round trip of 120 ms, 3,900 motors behind one gateway had not tripped after 8 s, and the gateway went to its safe state. Over 500 alarms that interlocks rest on waited a cycle for each 500.

**Cause.** Such a surge went ahead as a snapshot of the whole state, some 200 kB at 9 kB for each round trip, and no command could go meanwhile. The holder was replaced, and its successor began again.

**Fix.** Whatever befalls many blocks at once moves the same words of each by nearly the same, so a patch or a snapshot of over 3,000 bytes is now deflated. A thousand trips then fit in an ordinary command.
Alarms that other blocks watch no longer take turns. What does not shrink is each alarm's own reading, so a file is refused if one gateway has over 2,000 watched alarms, or over 16,000 in all.

The longest wait for the last trip, in ms, over six seeds, behind one gateway:

| | Round trip of 120 ms | 10% loss | Congested |
|---|---|---|---|
| 400 motors on one sensor | 180 | 80 | 160 |
| 3,900 motors on one sensor | 420 | 280 | 340 |
| 400 alarms with a noisy sensor and a motor each | 380 | 200 | 380 |
| 2,000 of those | 580 | 440 | 1,560 |

With 19,800 alarms raised, a takeover on the congested network took 1.7 s in two seeds, and with 9,900 it took 1.3 s.

**Test.** `thousands_of_trips_on_a_slow_network_stop_output_for_under_two_seconds`, `as_many_alarms_as_a_file_may_have_trip_their_motors_in_time_each_on_a_noisy_sensor`,
`no_interlock_waits_when_as_many_alarms_rise_as_a_file_may_have`, and `crates/model/tests/alarm_limits.rs`.

**Cost.** Protocol 8. A file beyond either limit, which used to run, must spread its alarms over more gateways. The drive thread deflates in a surge and at a takeover, and that time was not measured.

**Tried.** With 3,900 alarms that each trip a motor, the last trip was 1.6 s late on the congested network even with one sensor for all, so the limit is lower.
