# A dose that works through a hold counts a phase that is run by hand

**Showed.** A step with `through_hold` dosed by weight. An operator held the batch and ran another charge by hand, and the dose took that for its own.

**Cause.** A run by hand is refused beside a step that reads a sensor. Every step with `through_hold` was excused, for the sake of the example's stirrer, which starts at 300 kg.

**Fix.** Only a step that can neither dose nor measure is excused: one that owns nothing but motors, and has no variable that could hold an amount, a tare or a total.
A pump that runs until a fixed weight has the same form as that stirrer. It fills to that weight, as it says, and reports no amount.

**Tests.** `no_phase_is_run_by_hand_beside_a_dose_by_weight_that_works_through_the_hold`, and the one below it.
