# The audit passed a plant without one gateway's log, or without a part of one

**Showed.** `baton audit plant` said `clean` when one gateway's log directory was missing or empty, as an unmounted disk leaves it; when a file had gone from the middle of a log; and when a log's newest file had been renamed.

**Cause.** It judged whatever it found, and had no idea of what there should be.

**Fix.** Each gateway in a `processes.json` that the search meets must have a log. In a log's directory, every number from the oldest file's to the newest's must be read.
A gateway now gives an empty file's number to its next file, so that it leaves no gap itself. Nothing shows that a log's newest or oldest files have been deleted, except the gap in output that `--max-gap-ms` finds at its end.

**Test.** `a_plant_fails_if_a_gateway_that_it_lists_has_no_log`, `a_log_fails_if_it_lacks_a_file_after_its_oldest`, `an_empty_file_leaves_no_gap_in_the_numbers`.

**Cost.** A log that an earlier release wrote through a full disk has such a gap, and passes only if its files are named one by one.
