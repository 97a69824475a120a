# A returning choice opens the acid valve

**Found by** an outside test.

**How it showed.** A program was removed, and put back with a new member in its enumeration. The saved `Base` became `Acid`.

**Cause.** A dormant value kept its number, and nothing of its meaning.

**Fix.** Each deed remembers the enumerations of the points that have left, and the revision is refused as if the program had stayed: see [the decision](../decisions/a-value-keeps-its-meaning.md).

**Test.** `a_value_that_has_been_away_comes_back_in_no_other_meaning_unnoticed`.

**Cost.** A few bytes of each deed for each removed tag.
