# A phase by hand freed withheld steam

**Found by** a tester of the fixes of batches, one of which had caused it.

**Showed.** A heat-up was skipped, and the kettle tempered to 30 °C by hand. After the resume the steam went to 100%, for the file's setpoint of 80.

**Cause.** The phase by hand ended the withholding for good, and the resume then took back its setpoint.

**Fix.** It has the use of what is withheld only while it runs. Only a step of the recipe ends that.

**Test.** `what_is_withheld_works_for_a_phase_by_hand_and_is_withheld_again_after_it`.

**Cost.** None.
