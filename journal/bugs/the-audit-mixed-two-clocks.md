# By the wall clock, the audit passed two holders at once

**Showed.** Two gateways obeyed different holders for 3 s. With a `clock.json` beside one log, `baton audit --wall-clock` exited with 0.

**Cause.** That file's offset is for the monotonic clock, and was added to wall times too.

**Fix.** With `--wall-clock` it is not applied to logs. A history on a monotonic clock, which was judged beside wall times without a word, now fails the audit.

**Test.** `wall_times_take_no_offset_that_was_measured_for_the_monotonic_clock`, `a_history_on_a_monotonic_clock_is_not_judged_beside_wall_times`.

**Cost.** None.
