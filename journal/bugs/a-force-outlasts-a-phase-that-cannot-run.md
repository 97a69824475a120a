# A force outlasts a phase that cannot run

**Found by** an outside test, on real processes.

**How it showed.** A forced feed stayed open when its phase lost its scale, though a program that stops ends such a force.

**Cause.** Only programs ended forces.

**Fix.** A phase ends those on what it owns, once, so an engineer can force the valve again.

**Test.** `a_force_on_a_feed_ends_when_its_phase_ceases_to_run_and_can_then_be_given_again`.

**Cost.** None.
