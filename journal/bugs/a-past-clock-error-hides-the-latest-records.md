# A past clock error hides the latest records

**Found by** an outside test.

**It showed** as `baton records` listing only 60 writes that a copy had taken while its clock was a month fast.

**Cause.** The newest were chosen by wall time, in the archive, the command and the console.

**Fix.** A copy lists a record from the future where it came in its file, and clients keep each answer's order as they merge. To leave such records out would hide them, and to go by numbers would misplace those that are saved late. For that reason too, a slow clock's record stays at its date.

**Test.** `the_writes_of_a_fast_clock_hide_no_later_one`.

**Cost.** Each search passes over the whole index in memory.
