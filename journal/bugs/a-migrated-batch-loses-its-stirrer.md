# A migrated batch lost its stirrer

**Found by** a tester of the fixes of batches, one of which had caused it.

**Showed.** Under 0.4.0 a phase by hand had started the stirrer. After a migration in that batch and a resume, it ran on unstirred.

**Cause.** The recall read that record by the new rule, under which a phase by hand leaves nothing to its batch.

**Fix.** A step that 0.4.0 recorded is recalled by that release's rule. It is known by having its phase's shape, where later ones have the footing.

**Test.** `a_stirrer_that_a_phase_by_hand_has_left_under_release_0_4_is_still_the_batchs`.

**Cost.** None.
