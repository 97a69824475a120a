# A line whose new copy had no vote was called healthy

**Found by.** An outside test of the runbooks on several machines.

**Showed.** `replace` was interrupted, and the new machine started. The loss of one standby then stopped the line.

**Cause.** Nothing looked at the voters. A serving copy counted as whole.

**Fix.** A revision knows whether its nodes are just those of its text, with every copy voting. Until they are, each copy lists that in `waiting`, so the line is degraded.

**Test.** `a_change_that_is_half_made_is_neither_applied_nor_healthy_until_it_is_run_again`.

**Cost.** None.
