# A skip reset an earlier step's rate

**Found by** a tester of the fixes of batches, one of which had caused it.

**Showed.** A complete step had set a rate of 20%, for the monomer and the initiator. A step that moved only the initiator was skipped, and the monomer went to the initial 70%.

**Cause.** The skip put rest in each loan that shared any actuator with the step. A repeat did the same once more, as it began.

**Fix.** Only a point whose actuators the step can all move goes to rest. That includes each that it can ask.

**Test.** `a_skip_leaves_a_rate_that_also_moves_what_goes_on`.

**Cost.** None.
