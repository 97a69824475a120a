# The table gave an answer to the wrong run

**Found by** an outside test.

**Showed.** A step that had had an answer was repeated. The accepted excess stood beside the exact run.

**Cause.** An answer went by its step's name at the time, and the earlier run had been given a number since.

**Fix.** It goes to the last run of that step which had begun by then.

**Test.** `an_answer_stays_with_the_run_that_asked_for_it`.

**Cost.** None.
