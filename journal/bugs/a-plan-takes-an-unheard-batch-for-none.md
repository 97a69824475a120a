# A plan takes an unheard batch for none

**Found by** a test of real processes that failed in 3 runs of 36.

**How it showed.** Soon after a blackout, the plan of a revision that changed a running recipe did not say that its batch would be held.

**Cause,** from reading. The plan finds the recipe in use from the displayed states of the batch and its steps. It leaves out a bad reading, and took a missing state for `idle`.
A copy that has just started serves before it has every displayed value, so the plan was wrong, and not the test.

**Fix.** Unless the batch is known to have ended, a plan that cannot name its recipe warns of any recipe that changes.

**Test.** `it_names_a_changed_phase_and_a_batch_that_would_be_held`, in `crates/admin/tests/plan.rs`.
