# A revision rewrote the alarm journal

**Found by** an outside test, in three forms.

**It showed** with no fault: after a revision, the journal gave old entries the new text and priority, or "(removed)". A copy that had been away made its records of them with the new words, and `baton records` preferred those. A survivor's changes of an alarm that the majority had renamed meanwhile got no record at all.

**Cause.** The ring holds only numbers. Every reader took the words from the present file.

**Fix.** The holder takes an alarm's `Wording` with each change. That waits in the backlog, also on disk, and is saved in the note of the write to the ring. The ledger's line used to repeat the ring's numbers, and now holds the entries in words. Records are made from that line alone, and the journal's rows take their words from it.

Not chosen: a book of each alarm's wordings, which needs a rule for when one may go; and reading the journal from the archive, whose disk may hang.

**Tests.** `an_alarms_entries_keep_their_words_at_a_copy_that_was_away_and_in_the_journal`, `a_survivors_alarms_are_recorded_as_they_were_though_the_majority_has_renamed_them`, `each_change_keeps_its_own_words_through_a_restart`.

**Cost.** The ledger grows from 16 to 96 KiB, so that it covers the ring. A text is cut at 1,000 bytes.

## What remains

- An entry with no line is still read by the present file: one from [before `baton upgrade finish`](what-an-unfinished-upgrade-still-lacks.md), or one that [long texts](long-texts-reword-the-journal.md) have pushed out of the ledger. Its record was made at the time, and stays.
- If a revision removes a line's last alarm, there is no ring, and an absent survivor's changes [are dropped](the-last-alarm-takes-a-survivors-changes.md).
- An absent survivor's last change [is dated late](an-absent-survivors-alarm-is-dated-late.md).
