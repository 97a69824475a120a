# A blind owner lost its override

**Found by** an outside test.

**It showed** as an override that did nothing, after its blind owner had been put in manual and back in automatic.

**Cause.** The valve was the operator's until the loop next controlled, which a blind loop never does.

**Fix.** To take a loop out of manual gives the valve back.

**Test.** `a_blind_loop_that_is_put_back_in_automatic_has_its_override_again`, in `crates/control/tests/line`.

**Cost.** None.
