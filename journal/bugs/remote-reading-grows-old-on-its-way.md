# A reading from another gateway grows old on its way to the valve

**Showed.** In the simulator, one gateway died and the commands to another were held up. Its valve then moved on a reading that was over 500 ms old.

**Cause.** A remote value was aged when the step was computed, and the command could be obeyed up to 500 ms later.

**Fix.** A command says how old the oldest remote value was that it took as good, and its gateway adds that to the command's age. So that
few commands are rejected, the holder calls a value bad one round trip sooner.

**Test.** `a_command_that_is_held_up_moves_no_valve_on_a_remote_reading_that_has_grown_old`.

**Cost.** Remote values need a round trip of under about 150 ms, not 250, unless `max_input_age_ms` is raised. In ten simulated minutes on each network, a loop had a
good remote reading in 99.6% of its cycles on congested links (99.9% before), and in 78% on saturated ones (99%), where it also had 4% fewer cycles. Busy and lossy networks showed no real change.
A dose whose interlock is behind another gateway was refused in those cycles, until it was [made to wait](a-blink-refuses-a-dose.md): of 360, 5 did not run on a congested network and 96 on saturated links. None of 24 running doses was cut in 95 s on either.
