# A stale plan is applied

**Found by** an outside test.

**It showed** as a pump that tripped on a revision whose plan moved nothing. It had been started while `apply` waited for its answer.

**Cause.** The plan was worked out once, before the question.

**Fix.** It is worked out again after the answer. A move that the agreed plan lacks, or has the other way, refuses the revision. Amounts are not compared, since a running loop's never rest.

**Test.** `a_plan_is_not_applied_if_it_has_come_to_move_more_than_was_agreed`, in `crates/baton/tests/commands/revised/questions.rs`.

**Cost.** A second plan, unless `--yes` is given.
