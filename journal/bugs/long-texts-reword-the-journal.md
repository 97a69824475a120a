# Long texts let a revision reword the journal

**Found by** a developer, as a remainder of [another fix](a-revision-rewrites-the-alarm-journal.md).

**It shows** in the journal's oldest entries, if the names and texts of its 500 average over 160 bytes. After a revision they have the new words. Their records keep the old.

**Cause.** The words are in a ledger of 96 KiB. An entry whose line has left that is read by the present file.

**At first it stayed open.** No attempt was made. A ledger for the longest texts would add over 400 KiB to each snapshot. A smaller fix would keep each wording once, and needs a rule for when one may go.

**Test.** `the_oldest_entries_of_alarms_with_long_texts_keep_their_words`.

**Ended** when [records came to be made where things happen](../decisions/records-are-made-where-things-happen.md). The journal shows records, which have their own words. The test is `the_oldest_entries_of_alarms_with_long_texts_keep_their_words`.
