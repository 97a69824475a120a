# Slow polls that come due together trip a pump

**Found by** an outside test.

**How it showed.** Thirty meters with `poll_ms = 10000` held a drive's heartbeat up for 1.28 s, with no fault.

**Cause.** Their polls were in step, and turns went in order of arrival.

**Fix.** Written units go first. See [Whose answer it is](../decisions/whose-answer-it-is.md).

**Test.** `a_written_unit_is_fed_between_the_misses_of_its_neighbours`, which takes the same queue.

**Cost.** Such a burst of polls takes up to twice as long.
