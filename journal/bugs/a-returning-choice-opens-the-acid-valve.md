# A returning choice opens the acid valve

**Found by** an outside test.

**How it showed.** A program was removed, and put back with a new member in its enumeration. The saved `Base` became `Acid`.

**Cause.** A dormant value keeps its number, and nothing of its meaning.

**Fix.** None yet, and none was tried.

**Test.** `a_returning_choice_opens_the_acid_valve`, which is expected to fail.

**Cost.** None.
