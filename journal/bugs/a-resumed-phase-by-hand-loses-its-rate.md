# A resumed phase by hand lost its rate

**Found by** a tester of the fixes of batches, one of which had caused it.

**Showed.** A phase by hand set a written point once, to 10%. It was held halfway, and fed at the batch's 80% after the resume.

**Cause.** That resume gave back the batch's loans, though the phase was still borrowing. Its orders are given anew, but a plain point is not.

**Fix.** Such a resume leaves each value that no hold's phase can change. The phase also keeps its plain points through the hold, in its checkpoint, and gives them again.

**Test.** `a_phase_by_hand_that_is_held_halfway_goes_on_at_its_own_rate`.

**Cost.** None.

**Not done.** A second layer of loans was passed over. The record could not say which layer a person's setting amends.
