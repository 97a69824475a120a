# Breaches that the checks would have passed

**Showed.** [A second reading](../decisions/a-second-reading-of-changed-checks.md) found four breaches that the outside check passed, and that no drill ever struck a holder in its first 1.2 s.
The audit and the simulator also excused more than any guide does.

**Cause.** C1, C2 and C5 stopped judging an output at the top of its range, however it had got there. C6 owed nothing while control used a write that had failed. W1 let a watch take a value back.
C3 and C4 allowed any restart of a gateway to lose control's state. And a drill learned who the holder was only from `recover`, which waits for a lease.
The audit excused a gap for any stalled disk beside a restarting copy and for any full one, and every answer about an action after a reseed. The simulator called the arbiter on a gateway's own word.

**Fix.** An output is left alone only once it has had the time to climb to the top. A failed write must give way to any saved one that began once it was in use. A watch is held to the rule for reads.
A gateway that restarts within one epoch must neither raise `SYS-APPROXIMATE` nor count a delay as over. Drills have a step `takeover`, which waits only for the successor's first command.
A stalled or full disk counts only in a majority that needs a restarting copy, and a reseed excuses only what came before it. A gateway that asks for the arbiter with no damaged disk to explain it fails its seed.
None of 10,000 seeds failed of these stricter rules.

**Test.** Eight more doctored records in `checks/outside/tests`, each of which the old checks passed. The drill `new-holder`, in `output_is_back_within_2_s_when_a_new_holder_fails_at_once`.
With a detector that was made to spare a new holder for 3 s, it failed, while `kill` and `stalled-holder` passed.
For the audit, `a_stalled_or_full_disk_excuses_a_gap_only_in_a_majority_that_needs_a_restarting_copy` and `after_a_reseed_only_an_answer_from_before_it_may_have_been_given_up`.

Taking out the rule `forgetful-mark-is-saved` also went unnoticed, since the copy in its story had saved no ceiling before it restarted.
`a_survivor_that_lost_its_disk_does_not_confirm_an_old_one_though_it_has_saved_a_ceiling_since` notices.
No story notices the removal of `void-in-the-same-boot` any more, whenever in 420 ms its claimant's clock stops. Why was not traced. A unit test does, and `scripts/remove-rules` now falls back on those.

**Cost.** None.
