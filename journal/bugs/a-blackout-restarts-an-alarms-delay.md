# A blackout restarted an alarm's delay

**Found by** an outside test.

**It showed** as a delay of ten minutes that began again, when a transmitter's first value came a second after control's first scan.

**Cause.** The delay counted as over only in that very scan.

**Fix.** It counts as over at the first good reading since the loss of memory. To count it as over without a reading would raise the alarm of every transmitter that is slow to start.

**Test.** `after_a_blackout_a_delay_counts_as_over_at_the_first_good_reading`, in `crates/control/tests/line`.

**Cost.** None.
