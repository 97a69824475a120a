# A force landed after its deadline

**Found by** an outside test, which cut a copy off for 0.6 s just as it took a force with a deadline of 200 ms.

**It showed** as a valve going to 80% 393 ms after that deadline, when another copy had already said that nothing was forced.

**Cause.** Each kind of request had its own way to the log. That of forces looked at the deadline before it began, and then gave the log the usual 2 s.
Acknowledgements and shelves of system alarms had the same mistake.

**Fix.** All three hand the log the request's last moment, as a write does. `handle_forces` and `handle_append` can no longer be called without saying what that is.

**Test.** `a_table_of_forces_that_has_missed_its_deadline_is_never_saved`. It costs nothing.
