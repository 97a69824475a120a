# A flickering question erased its batch

**Found by** an outside test, whose phase had `Sample.Ask := TEMP >= 90` with a noisy 90.

**It showed** after about 6,000 scans, as a unit with no records. `baton batch abort` said that it had made no batch, with the steam on.

**Cause.** Each asking and each withdrawal was a line, with no bound. At 256 KiB the book dropped lines that were in use.

**Fix.** Beyond 48 KiB, a new question waits for a moment that comes ever more rarely, so the record grows with the logarithm of time. A withdrawal never waits. We rejected leaving the question standing, since its answer would reach a phase that no longer asks, and refusing questions, since the batch could then never end. The cost: a flicker still uses up that batch's room for alarms, and after ten hours of it a question waits some minutes.

**Test.** `a_question_that_flickers_for_an_hour_leaves_room_in_the_book_and_is_asked_once_it_is_steady`.
