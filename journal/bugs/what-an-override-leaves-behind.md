# What an override leaves behind

Two faults that were listed with no test. Both are fixed.

**A dead survivor's mode.** A survivor took `.MODE = 1` while the loop's gateway was away, and died with that only in its table. Whenever it returned, the table was saved, and the loop went to automatic with nobody at hand.
A start of a motor was already taken back then. A mode was not, since it is a setting until its loop has latched. Now control takes back a mode that would leave manual, if it comes from a table by way of the log and the state has never had it.
The price is that such a write is also taken back if the survivor lives, and its gateway returns only after the majority. `.MODE` shows that.

**The old value in a record.** A write that lifted a listed stop was recorded with the saved value as its old one, so a restart read as "from 1 to 1". The log now records the listed value, which is the one that the write ended.

**Tests.** `a_mode_that_only_a_dead_survivor_had_puts_a_loop_in_manual_but_takes_none_out`, and `the_record_of_a_write_that_lifts_a_listed_stop_has_the_stop_as_its_old_value`.
