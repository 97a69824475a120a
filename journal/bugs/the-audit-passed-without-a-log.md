# The audit passed a plant without one gateway's log, or without a part of one

**Showed.** `baton audit plant` said `clean` when one gateway's log directory was missing or empty, as an unmounted disk leaves it; when a file had gone from the middle of a log; and when a log's newest file had been renamed.

**Cause.** It judged whatever it found, and had no idea of what there should be.

**Fix.** Each gateway in a `processes.json` that the search meets must have a log. In a log's directory, every number from the oldest file's to the newest's must be read.
A gateway now gives an empty file's number to its next file, so that it leaves no gap itself.
It keeps the newest number in an extended attribute of the directory, and uses no number twice, so a newest file that has been deleted is missed too. The oldest are the gateway's own to delete.

**Test.** `a_plant_fails_if_a_gateway_that_it_lists_has_no_log`, `a_log_fails_if_it_lacks_a_file_after_its_oldest`, `an_empty_file_leaves_no_gap_in_the_numbers`,
`the_audit_fails_a_log_whose_newest_file_is_gone_also_after_the_next_start`, `the_number_of_a_deleted_file_is_not_used_again_but_that_of_an_emptied_one_is`.

**Cost.** A log that an earlier release wrote through a full disk has such a gap, and passes only if its files are named one by one.

**Tried.** The newest number was first kept in the name of an empty file, which any copy of the directory would carry. Two tests that take each file there for a part of the log then failed, as a plant's own tools would.

**A file in the middle** that had been emptied or cut short passed too. Each file now says how many records the one before it has, within a life. In older logs, a torn or empty file fails if its life goes on
(`a_log_fails_if_a_file_has_lost_its_end_and_that_life_goes_on_in_the_next`).
A power cut could leave just that, if an action had had the new file synced and the old one was not. So both are synced now (`the_file_before_is_synced_with_the_first_decision_in_the_next`). Where the kernel writes them out of order, the audit still says that records are missing, as they are.

**Open.** A life whose last records are gone still passes, and so does one without its newest file where the attribute is lost too (`a-log-cut-short-passes-the-audit`; `the_audit_fails_a_bare_copy_of_a_log_whose_newest_file_is_gone` is expected to fail).
No design can tell from the files: a log that has been cut back to some moment is, byte for byte, that of a gateway which was killed then. To fail both would fail every audit of a running plant, and of a drill that kills a gateway. `--max-gap-ms` does just that for whoever asks.

**Closed later.** That argument looked at one log alone. The others of its line show how far time went, so a log that ends over 2 s before them now fails, unless a recorded fault stopped its gateway or `--allow-early-ends` is given.
A gateway with no window open logs nothing for any length of time, so such an end passes if the directory names its newest file. In every case the report says where the logs end, and lists what it did not judge.
A life's first record now gives the length of the file before it, so a cut that is made after the restart shows too. Failing every hole between two lives was not taken: each restart of a gateway leaves one.
A record at a clean stop was not taken either: a running plant has none. Tests: `a_log_that_ends_before_the_others_fails_unless_a_fault_on_record_says_why`, `the_audit_fails_a_log_that_has_lost_the_end_of_an_earlier_life`.
