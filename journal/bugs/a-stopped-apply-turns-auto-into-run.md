# A stopped line's revision turned `auto` into `run`

**Found by** an outside test.

**How it showed.** A sump pump was in automatic, and on. `apply --stopped` removed its `auto`. Its command read `run`, which nobody had written, and it ran on with the sump empty.

**Cause.** `Catalog::as_used` clamped the code 2 to 1. Only a running line's plan knew that such a motor must stop.

**Fix.** The rule has moved into `as_used`, and the plan uses that. So it holds for an edit of a line's first file, and for an absent survivor's command, as well.

**Test.** `a_motor_that_loses_its_auto_stops`, and `a_value_that_was_saved_under_other_rules_comes_to_one_that_the_point_takes`.

**Cost.** None.
