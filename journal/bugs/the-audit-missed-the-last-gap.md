# The audit passed a line whose output had stopped for good

**Showed.** The log ended in the safe state, and `baton audit --max-gap-ms 2000` exited with 0.

**Cause.** The time after the last cycle counted only if a `run` record gave it an end.

**Fix.** Without one, it lasts until the last record of any of the line's gateways, so a dead gateway has a gap too. The limit also covers a gateway that was never driven, whatever follows a recorded run, and a log that ends in the safe state. Files are read only as far as they went when they were found, so that a running line's logs end together.

**Test.** `output_that_never_resumes_is_a_gap`, `a_gateway_whose_log_ends_early_or_has_no_cycle_has_a_gap_while_the_others_go_on`, `a_gap_after_the_end_of_a_recorded_run_is_still_over_the_limit`.

**Cost.** Logs that were collected from their hosts at different times now show a gap.
