# A restart hid records from the list

**Found by** an outside test, which restarted each copy after 6,500 alarms.

**It showed** as 50 old writes listed as the newest records.

**Cause.** A start read back only 5,000 lines, and so added a quiet series again. A search took the file's last lines for the newest.

**Fix.** The archive knows every id, and searches in the order of time. Files that have such repeats read rightly too. [Records are made once, and fetched](../decisions/records-are-made-once-and-fetched.md).

**Test.** `the_newest_are_found_in_whatever_order_they_came_and_the_first_of_an_id_stays`.
