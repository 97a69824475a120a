# The test of clock offsets fails if the wall clock is stepped

**Showed.** `the_true_offset_lies_within_the_error_and_another_boot_is_refused` failed once, on a virtual machine whose wall clock was seen to leap twice in the ten minutes before. It printed no figures, so a step is the likely cause and not a proved one.

**Cause.** It measures for a quarter of a second, and compared the result with the offset at the end alone.

**Fix.** The result must fit the offset at the start or at the end, with the same error. Without a step those are one. A failure now prints its figures.

**Test.** The same.

**Cost.** None.
