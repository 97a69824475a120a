# A returning majority cut a timer short

**Fixed.** Test: `a_returning_majority_cuts_no_timer_short_…` in `control`'s `retained`.

**Found by** an outside test.

**How it showed.** A survivor lacked the last change of a retained count. The majority returned during a feed of 20 s, which then ended at once.

**Cause.** Any number might be a reading of the saved clock. So the program's clock was moved up to that, under its running timers.

**Fix.** No clock moves under a running program. The compiler says which variables are the standard timers' starts, and saved ones are brought over to the running clock. A program that calls `TIME()` itself may keep a reading in any number. If it has missed one that is no count, it starts again on the saved clock, and stops with a fault until it is reset. A survivor with an empty disk no longer has its other variables put back either, unless the program calls `TIME()`.

**Why the tests missed it.** No test ran an ordinary timer as the majority returned.

**Cost.** That stop.
