# A dead thermometer leaves the kettle's steam on

**Found by** an outside test, on real processes.

**How it showed.** The example's thermometer failed while it heated. After an abort the steam stayed at 95%, and the resin reached 133 °C.

**Cause.** The abort's setpoint went to a loop that had no measurement, and so held its output.

**Fix.** That of [the blind feed](an-abort-leaves-a-blind-loops-feed-open.md). See [the design](../decisions/every-output-has-an-owner.md).

**Test.** `a_loop_that_cannot_act_on_an_aborts_setpoint_rests_until_an_operator_moves_it`.

**Cost.** No more.
