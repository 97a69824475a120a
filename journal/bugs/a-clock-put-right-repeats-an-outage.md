# A clock that is put right repeats an outage

**Found by** an outside test of [an earlier fix](a-past-clock-error-hides-later-outages.md), which caused it.

**It showed** at a copy that had started with a clock an hour slow. When it later led, it raised an acknowledged `SYS-APPROXIMATE` anew, and recorded an outage twice.

**Cause.** A time that lay in the future at the copy's start counted as very old for good, though the error was the copy's own.

**Fix.** Such a time is judged again if the copy's clock steps past it. To judge it again whenever it has passed would make a fast clock's old record look new when its date comes.

**Test.** `a_time_that_only_our_slow_clock_had_put_in_the_future_gets_its_age`, in `crates/node/src/copy/records/ages.rs`.
