# A state that was fetched again forgot a step

**Showed.** Seed 231 of `promises_hold_under_dense_faults_and_the_line_recovers`, once other draws led there. After a gateway's restart, its holder went on from cycle 16 and called that exact, though cycle 17 had been obeyed.

**Cause.** A report of the gateway's earlier life came seconds late. That life had doubted the holder's states, so the holder dropped them, and fetched the state that the next scan named. Its command for cycle 17 was still
on its way, and was obeyed. The gateway restarted before the holder had answered another scan.

**Fix.** A state that is fetched in an epoch in which the holder has already taken steps is in doubt, until the gateway commits a step from it. A restart meanwhile gets an approximate start, and says so.

**Test.** `a_state_that_was_fetched_again_is_not_exact_while_a_forgotten_step_may_have_followed_it`, and that seed.
