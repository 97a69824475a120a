# A pulsing pressure raised no alarm

**Showed.** A pressure stood at 95 against a limit of 80, with one scan in nine at 79.5, inside the deadband. No alarm came in a minute.

**Cause.** The on-delay began again at any reading below the limit.

**Fix.** Only leaving the deadband starts the delay again. The alarm is still raised only on a reading beyond the limit: simply applying the deadband while the delay runs would raise it at 79.5, after one spike.

**Test.** `a_dip_into_the_deadband_does_not_start_the_delay_again`, and `a_value_that_stays_in_the_deadband_after_a_spike_raises_nothing`. The older test of chattering dipped to 499 under a limit of 500, which asserted this bug. It now dips out of the deadband.

**Cost.** A value that lingers in the deadband after a spike raises the alarm at its next spike, with no further delay.
