# Four ways round a change of unit

**Found by** reading the code.

**How it showed.** After a change from °F to °C, an `if` with the earlier version passed if nobody had written the point, or if the line was revised while stopped. That plan named only the file's value, and let an unfinished batch's 500 kg become 500 lb. A force and a batch's start had no way to name their unit.

**Cause.** Only a write could give a new version, and only a write took `as`.

**Fix.** A renewal that is no write: see [the decision](../decisions/a-value-keeps-its-meaning.md). Forces and starts take `as`, which the console sends. A request that a revision overtakes keeps the unit with which it came. A stopped plan warns of each new unit, and refuses to change a recipe's parameter.

**Tests.** `a_condition_fails_after_a_change_of_unit_though_nobody_wrote_the_point_or_the_line_was_stopped`, and `a_force_or_a_batch_that_was_meant_in_the_old_unit_is_refused`.

**Cost.** Those of the decision.
