# A dose was recorded many times

**Found by** an outside test, which sent 36 recipes right after each dose.

**It showed** as 43 records of 24 doses.

**Cause.** A record without an entry was offered until its copy saw it in the ledger. The recipes pushed it out before the next look. Handovers and unsaved stops went the same way.

**Fix.** Doses [no longer go that way](a-repeated-dose-is-never-recorded.md). The others each have a key, by which the log knows a repeat.

**Test.** `a_dose_that_two_copies_save_at_once_and_a_note_that_is_repeated_have_one_record_each`.
