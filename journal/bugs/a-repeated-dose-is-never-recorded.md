# A dose that was repeated had no record

**Found by** an outside test, whose client gave up on a stalled gateway after 0.5 s, and asked again.

**It showed** as a dose that was `done`, with no record at any copy.

**Cause.** The record was made after the first answer. A client that hung up ended that request, and a repeat made none.

**Fix.** The dose's own entry carries the note, and the log enters it only if the dose is new. Release 0.2.0 would enter a repeat's note too, so this begins with protocol 15. A program's doses now go to the bulk ledger, where they had no record before.

**Test.** `a_dose_that_two_copies_save_at_once_and_a_note_that_is_repeated_have_one_record_each`.
