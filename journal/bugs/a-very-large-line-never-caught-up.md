# On a very large line, a restarted copy never caught up

**Showed.** With 3,200,000 written points, which the check accepted, a restarted copy had not served after a minute.

**Cause.** Its snapshot was over the 32 MiB that one message can have, so it was dropped, and built again at every retry.

**Fix.** The check refuses more than 250,000 written points. That many fit even if each has a version of its own, beside a full ledger of actions and the batches in flight. A snapshot that is too large all the same is logged as an error.

**Test.** `one_that_is_too_large_all_the_same_is_reported_once`, `a_line_with_more_written_points_than_a_restarted_copy_can_fetch_is_refused`, `the_largest_snapshot_that_a_file_allows_can_be_carried`.

**Cost.** Some lines that ran, with up to 2,500,000 written points and few actions, are now refused. Sensors are not limited by this.
