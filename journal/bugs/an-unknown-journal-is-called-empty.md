# An unknown journal was called empty

**Found by** an outside test.

**It showed** as "Nothing has happened yet" and "0 entries" in the console's journal, while no copy answered.

**Cause.** The journal took a missing answer for an empty one, and did not show the answer's quality as the alarm list does.

**Fix.** It shows that quality, and is called empty only while that is good.

**Test.** `a_journal_that_no_copy_has_given_is_not_called_empty`, in Chromium.

**Cost.** None.
