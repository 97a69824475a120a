# A failed start lies in wait for the majority

**Found by** an outside test, on real processes.

**How it showed.** A start under a token failed, and could be neither seen nor aborted. When the majority returned, the feed opened with nobody there.

**Cause.** Control began the batch, and its first step waited without limit for the record to be saved. A resume did the same.

**Fix.** A survivor refuses both. If one gets through as a write, and is not in the saved record within the deadline of orders, the batch holds.

**Test.** `a_start_or_a_resume_that_is_not_recorded_in_time_does_not_lie_in_wait`.

**Cost.** Disks that stall for over 5 s just after a start now need an operator's resume.
