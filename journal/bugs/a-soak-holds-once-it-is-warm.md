# A soak holds once it is warm

**Found by** an outside test.

**How it showed.** A heater followed a thermostat, which was a calculation. The batch held 2 s after the vessel was warm. If the heater cycled, a soak of 8 s took 15.

**Cause.** The rule that a follower which a phase has asked for, and which is shut, is a lost dose.

**Fix.** A calculation that has a good value, and depends on a measurement or on other logic, is control. It stops no clock.

**Test.** `a_shut_follower_holds_a_batch_only_if_its_phase_asked_for_it_and_cannot_see_why`, in `crates/control/tests/line/owners/doses.rs`.

**Cost.** A cut-off such as `SEL(TEMP > 90, WANT, 0)` looks just like a thermostat. A timed dose behind one counts on while it is hot, as in 0.2.0, unless its phase reads the calculation.
