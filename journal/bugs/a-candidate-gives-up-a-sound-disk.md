# A candidate gives up a sound disk

**Showed.** With `STORY_DRAWS=2`, a run of dense faults never recovered. Two disks of five had been emptied, and a third copy had set its own log aside, though there had been no reseed.

**Cause.** That copy was collecting promises, and had chosen another's log as the best. The other then restarted with an empty disk, promised the same view, and answered the request for its log before its new promise had come.
An answer that lacks the asker's last commit means a fork, so the candidate gave up all that it had. A write that only those two held would have been lost.

**Fix.** A log counts as the chosen one only if it comes from the life whose promise was counted.

**Test.** `a_candidate_does_not_give_up_its_log_for_that_of_a_voter_that_has_since_lost_its_disk`. The model takes the log with the promise, in one step, and so could not show this.

**Cost.** None.
