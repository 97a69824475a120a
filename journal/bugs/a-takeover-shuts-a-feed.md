# A takeover shuts a feed

**Found by** an outside test, on real processes.

**How it showed.** With `takeover = "wait"`, a phase read a scale behind another gateway. Each takeover shut its feed, and a charge of 30 s took 34.2.

**Cause.** A new holder's first step has no young reading from another gateway. The phase was skipped, and its clock lost the gap.

**Fix.** While a value is merely unheard, valves stay for `max_input_age_ms`, and that time counts. See [the design](../decisions/every-output-has-an-owner.md).

**Test.** `a_reading_that_a_new_holder_has_yet_to_hear_shuts_no_valve`.

**Cost.** While another gateway that the section reads is silent, a phase that lacks an input shuts its valves 0.5 s later.
