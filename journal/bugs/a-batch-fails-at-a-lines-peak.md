# A batch fails at a line's peak, with no fault

**Showed.** Of 13,969 batches from 64 clients, three were refused after 1.75 s for want of a majority.

**Cause.** This was found by reading, and those three were not traced. A copy kept the last 128 large requests, whether or not they had entries. One that waited for its turn could be pushed out.
Its own copy had been told that the leader held it, and never sent it again.

**Fix.** Only requests that have been applied or given up make room, up to a bound in bytes.

**Test.** `a_request_that_waits_for_its_entry_is_kept_however_many_overtake_it`.
