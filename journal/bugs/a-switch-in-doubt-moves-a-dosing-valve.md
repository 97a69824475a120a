# A switch in doubt moves a dosing valve

**Found by** an outside test.

**How it showed.** A pair switched while the interlock of a dosing valve was in doubt. The valve opened to the 80% of a force that had long ended.

**Cause.** The spare reported the value of its own last turn as found, and a valve whose interlock is in doubt stays where it is.

**Fix.** That of [a switch that ended a force](a-pairs-switch-ends-a-force.md): a spare reports such a valve only at its safe value.

**Test.** `pairs/forces.rs`, `a_force_that_ended_in_the_partners_turn_does_not_come_back_with_a_switch`.

**Cost.** None.
