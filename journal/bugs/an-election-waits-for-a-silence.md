# An election waits for a starting copy's silence, or is held again after it

**Showed.** A starting copy completes a majority, and output comes late. Seeds 664280798, 431900388, 1100303750 and 1100401467 failed so, the last on the busy network, and seed 1834 passed only by its draws.

**Cause.** Such a copy [backs a candidate during its silence](a-restarting-standby-is-late-under-congestion.md), so that only the lease is left to do afterwards. That failed in four ways, of which three are mended.

| | What went wrong | Now |
|---|---|---|
| Every copy has restarted | The one that came back first did not vote, and so did not stand, until the other's silence had ended | [Still so](waiting-gateways-are-driven-late.md#when-only-the-copies-have-restarted): the fix let an epoch fall, and was undone |
| A gateway has obeyed nobody since it started | It answered the starting copy, which therefore backed a low epoch. But it had no word to give, so that copy then took its ceiling as promised, and refused that epoch | The copy names its ceiling unless every gateway can give its word |
| A claimant was elected before that copy started | It waited for the vote, and was then refused for the same reason | It [gives up after a second without its votes](a-deaf-successor-is-replaced-late.md) and stands again at once, in time to be backed |
| The backing is lost | An overdue candidate asks again only after up to 400 ms, which is all the time that there is | The backing is repeated every 50 ms, until the candidate claims |

**Fix.** As the table says. No rule of the lease has changed. The `lease` model lets a starting copy back any claim, and each new step is one that the network could already bring about.
To name the ceiling is what a copy does when that gateway's answer is lost, and a repeated backing is the answer to a duplicate.

| Late of 200 on the congested network, and the worst | True clocks: before | Now | A clock 10% slow: before | Now |
|---|--:|--:|--:|--:|
| A gateway has restarted meanwhile | 12, 2.23 s | 3, 2.01 s | 73, 2.48 s | 5, 2.30 s |
| A claimant has lost its other voter | 11, 2.11 s | 0, 1.91 s | 72, 2.34 s | 8, 2.16 s |

What is left is about as often late as [any takeover after that silence](loss-after-a-waited-lease.md).

**Test.** `a_starting_copy_names_its_ceiling_early_beside_a_gateway_that_cannot_bear_witness`,
`a_starting_copy_names_its_ceiling_to_a_claimant_that_was_elected_before_it_started` and `a_starting_copy_repeats_its_backing`.

**Cost.** On a `provisional` line that has been dark for 0.8 s, a starting copy may make a candidate go above its ceiling though the others could have done without it. That takes an election, and a sync at each voter.
So more [eras are opened on a starting copy's backing](../../docs/protocol.md#eras).

**Tried.** A copy that begins to vote long after its silence does not answer a pre-vote that it has just heard, but waits for the next. Its own questions bring that forward, to 50 ms at most unless one is lost.
We had it answer at once. In 1,248 takeovers beside restarts on the lossy and congested networks, 21 were late instead of 19, and the mean was the same to a millisecond. So that was not kept.
