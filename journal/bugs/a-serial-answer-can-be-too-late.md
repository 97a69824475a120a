# A unit that stays a request behind is misread

**Found by** an outside review.

**How it showed.** Each sensor showed its neighbour's value. It was listed as a limit.

**Cause.** Only the first answer after a miss was thrown away.

**Fix.** The gateway keeps the list of unanswered requests. [Whose answer it is](../decisions/whose-answer-it-is.md) has the options.

**Test.** `a_serial_device_that_stays_behind_gives_no_wrong_reading`, which replaces the test that asserted the misreading.

**Cost.** A unit that ignores reads which it should refuse can take eight timeouts to return.
