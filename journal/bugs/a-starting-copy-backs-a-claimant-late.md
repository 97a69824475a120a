# A starting copy backs a claimant late

**Open for a gateway that has not been driven since it started. Found by** a second reading of the tests.

**How it showed.** Eight stories were deleted or weakened along with provisional restarts. Told again, three failed.

| Story | Cause | Now |
|---|---|---|
| An election after three restarts takes 451 ms, against 260 | A starting copy backed a candidate early only if every gateway had answered it, and one was dead | Under 260 ms |
| It takes two elections where one should do | The story waited 32 s for a copy to go out of sync, on a clock that takes 33.3. With that mended, the starting copy backed a low epoch, and then took its ceiling as promised | The first election's epoch drives, 1.87 s after that copy's start |
| Output stops for 3.8 s | The holder is dead and in sync, so a restarted standby can only lend its vote. That needs the word of every gateway, and one has just started | Open |

**Fix.** If some gateway cannot give its word, and the log has a leader, a starting copy backs a candidate all the same, and names its ceiling. The lease's model already lets such a copy back any claim.

**What remains.** In the second story, the restarted gateway gets its floor only once that copy votes, and the floor brings another election. It is driven after 2.4 s.

**Tried,** for the third: a gateway that is ready gives its floor as its word, since its earlier lives obeyed nothing above that. That is two lines in `witnesses.rs`, and the story then passes, in under 2 s.
It changes what a vote rests on, and has not been model-checked, so it was not kept. It is the next thing to try.

**Tests.** `a_claimant_that_waits_for_several_starting_copies_loses_no_round_trip_to_their_questions` and `a_starting_copy_names_its_ceiling_early_beside_a_gateway_that_cannot_bear_witness`.
The latter now allows the floor's election. Two stories beside it are expected to fail.

**Cost.** Such an election can use up a ceiling's epochs, and wait for the log to raise it, where the voters would have sufficed.
