# A repeat acknowledges a later trip

**Found by** an outside test of the fixes.

**How it showed.** A keyed acknowledgement that found nothing to do can acknowledge a later alarm when it is repeated.

**Cause.** With nothing owed, no entry is made, so the key is not saved.

**Fix.** With nothing owed, the key gets an entry by itself.

**Test.** `the_repeat_of_an_acknowledgement_that_found_nothing_to_do_leaves_a_later_trip_alone`.

**Cost.** Such a request now needs a majority, or [a survivor](a-needless-acknowledgement-fails-at-a-survivor.md), and gets 503 without either.
