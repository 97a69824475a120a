# Values from behind another gateway went stale on a sound line

**Showed.** With `max_input_age_ms = 100`, or a long cycle, interlocks that read across gateways tripped motors and cut doses although nothing had failed.

**Cause.** Such a value may be two cycles old when it is used, and its age is judged on a slow clock. The check asked for one cycle.

**Fix.** If any block reads across gateways, the limit must be three cycles, or more with more drift. With real devices it must be two. The age itself is judged as before.

**Test.** `a_line_that_reads_across_gateways_must_allow_its_values_three_cycles`, `a_line_with_devices_must_allow_their_readings_two_cycles`.

**Cost.** Such files are refused.
