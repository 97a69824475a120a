# A lender's damage becomes a hole

**Found by** an outside test.

**Showed.** A damaged file was first read for another history. Its owner then answered with no samples for a minute.

**Cause.** Only a query that met damage reset the note of how far each other history had been mended from, and borrowing went by that note.

**Fix.** The store counts its losses, whoever finds them. An answer borrows whatever it lacks. See [the design](../decisions/history-that-lasts.md).

**Test.** `a_file_that_cannot_be_read_is_a_loss_and_stays_while_it_is_the_last`.

**Cost.** A question about a true hole always asks the others.
