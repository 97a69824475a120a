# A pump ran on in a tank that was given back

**Found by** an outside test.

**Showed.** A reactor's phase started a tank's pump. After the tank's release it sent all of the next batch to the first one's store. So it was if the reactor's own `owns` named the pump.

**Cause.** An actuator was filed under the unit of its owner, and not under its own.

**Fix.** A batch has an actuator only while it has both units. `baton check` refuses a phase that can move a shared unit's actuator without needing that unit, and a unit that owns one without using it.

**Test.** `a_motor_stops_with_the_release_of_the_unit_that_declares_it_whoever_owns_it`, and a generated one: the trains had no `needs` and no motors.

**Cost.** Those two refusals.

**What failed.** To go by the declaring unit alone would have let a reactor's pump, which a tank's phase had started, run on into that tank.
