# A blind kettle never reached its caustic

**Found by** an outside test.

**It showed** as acid resin that could not leave `CONDENSE` while its thermometer was dead.

**Cause.** The phase asked for a hold again after every resume.

**Fix.** Resumed without a thermometer, it stays cold and ends after one more sample.

**Test.** `the_kettle_is_not_held_again_for_a_thermometer_without_which_it_was_resumed`, in `crates/control/tests/line/owners`.

**Cost.** Such resin may be thin. The record has its flow time.
