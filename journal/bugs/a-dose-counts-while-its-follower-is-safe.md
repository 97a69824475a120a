# A dose counts while its follower is safe

**Found by** an outside test.

**It showed** with a valve that followed `SEL(TEMP > 90, WANT, 0)`. The thermometer failed, the valve shut, and the batch completed with 10 s in its record and 3.1 s in the vessel.

**Cause.** A phase compared its order only with the point that it wrote, and never with the actuator.

**Fix.** The clock stops while a follower that the phase has asked for stands safe, and after 2 s the batch holds. A phase that reads the followed point, or all that is measured for it, deals with that itself, as with a loop.
To take every shut follower for a fault would hold a sequence whose valve opens only in a later stage. So the calculations are tried with their other inputs at the ends and the middle of their spans. A dead time, a total or a program on the way is not looked through.

**Test.** `a_dose_does_not_count_while_a_calculation_keeps_its_valve_shut`, in `crates/control/tests/line/owners/timed.rs`, and `a_shut_follower_holds_a_batch_only_if_its_phase_asked_for_it_and_cannot_see_why` beside it.

**Cost.** Up to 81 trials of those calculations, while such a follower is shut.
