# An abort leaves a blind loop's feed open

**Found by** an outside test, on real processes.

**How it showed.** A flow meter failed, and the abort asked for no flow. The aborted batch went on feeding: 160 kg of 100.

**Cause.** The sweep took a loop to be controlling if its target mode said so.

**Fix.** A hold, a stop or an abort marks each loop whose setpoint its phase assigns to, until somebody takes that over. A marked loop that has been blind for 2 s puts its actuators in their safe states, whether its sensor fails before or after. See [the design](../decisions/every-output-has-an-owner.md).

**What would not do.** To put the loop in manual: a kettle would not cool when its thermometer came back.

**Test.** `a_loop_that_cannot_act_on_an_aborts_setpoint_rests_until_an_operator_moves_it`.

**Cost.** Two words for each loop.
