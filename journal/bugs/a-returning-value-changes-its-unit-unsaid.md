# A returning value changes its unit

**Found by** an outside test.

**How it showed.** A removed point's 110 °F returned as 110 °C, with no warning.

**Cause.** A dormant value kept its number, and nothing of its meaning.

**Fix.** Each deed remembers the units of the points that have left. The plan lists the change, and the point gets a new version: see [the decision](../decisions/a-value-keeps-its-meaning.md).

**Test.** `a_value_that_has_been_away_comes_back_in_no_other_meaning_unnoticed`.

**Cost.** A few bytes of each deed for each removed tag.
