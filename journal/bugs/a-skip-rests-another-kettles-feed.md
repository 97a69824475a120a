# A skip rested another kettle's feed

**Found by** a tester of the fixes of batches, one of which had caused it.

**Showed.** Two kettles followed one master in manual. One repeated a step, and the other's feed went from 46% to 0.

**Cause.** The master's mode had become a request, and a step put back each request that could move any of its withheld actuators.

**Fix.** No request is put back that can also move what the batch has going. A mode that no phase assigns to is put back only if all below it is withheld.

**Test.** `a_repeat_leaves_a_master_that_also_feeds_another_kettle`.

**Cost.** None.
