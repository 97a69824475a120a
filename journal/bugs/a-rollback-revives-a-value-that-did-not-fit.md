# A rollback revived a value that did not fit

**Found by** an outside test.

**It showed** as a setpoint that jumped from 60 to 90 at the rollback of an `apply --stopped`.

**Cause.** A stopped revision saves nothing, so the log kept 90, and readers and control only clamped it.

**Fix.** The copy that saves a revision also saves, as it reads now, any value that would otherwise read differently.

**Test.** `a_rollback_brings_back_no_value_that_did_not_fit_a_stopped_revision`.

**Cost.** None. A second stopped revision that widens the span still brings the value back, since no entry lies between the two.
