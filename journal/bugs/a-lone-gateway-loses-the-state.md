# A line's only gateway loses the state when it restarts

**Showed.** The only gateway restarted, and every copy kept running. The start was approximate: an alarm's delay of 600 s counted as over, and tripped
a pump.

**Cause.** The lease lapsed during the gateway's silence. A state was kept only within its epoch, and another copy won the next.

**Fix.** When every gateway has just restarted, the last holder stands first. It keeps its states for a life of the gateway that started under its own
fence and still holds none, since nobody else can then have driven. It has this head start once: a fence ends it, so a copy that cannot drive does not
keep winning.

At first the gateway's fence was the only evidence. A gateway with an old disk and no log forgot a successor, and the holder before that one brought back its old state. So
the holder's claims must also have followed one another round by round: had a majority elected another copy, it would have skipped one.

**Test.** `the_last_holder_gives_a_restarted_line_of_gateways_their_states_back`, and
`a_holder_that_missed_a_successor_does_not_bring_back_its_old_state` and `a_holder_does_not_bring_back_its_old_state_when_the_gateway_has_forgotten_its_successor` for the other side.

**Cost.** If the holder has died too, its successor stands a cycle later. If the holder needs a token, the start is still approximate,
and says so.

**On a lossy network** another copy still won: at 10% loss in 20 to 50 runs of 100, by the number of gateways. The holder had probed the gateways while they were down, took their silence for a queue, and so repeated
its first questions only after 200 ms. It now forgets those probes when it hears a gateway's new life. Once all the gateways are back it also stands at once, since it needs no complaint to know that nobody drives.
None of 720 runs at 10% loss is approximate now (`the_last_holder_gives_the_states_back_on_a_network_that_loses_a_tenth`).

**Tried.** A head start of eight cycles for a holder that says that it is standing. If it need only say so, it puts output off by 0.7 s whenever the gateways cannot hear it, which is past the 2 s.
If it must also have been answered by every gateway, it saved 5 of 53 approximate starts in 720 congested runs.

**A gateway that died of its first command** had never said that it obeyed, so its holder rested as one that cannot drive, and another won. A holder no longer rests if every gateway in reach has restarted
since its election (`the_last_holder_gives_its_state_back_to_a_gateway_that_dies_of_its_first_command`).

**If another copy is elected all the same,** as in 1 congested run of 10, the last holder now sends it the states: a *bequest*. Each is for one life of its gateway, and names the last epoch up to which nobody else has driven.
Voters tell a claimant the newest epoch whose lease they have signed, so it knows whether any later one can have. It waits for a bequest only if the last holder has just shown that it is the same process, that it hears the
gateways and that it hears the claimant, and for 0.5 s from its claim at most, or 0.15 s on a quiet network. That costs a field in each promise, in protocol 9, and one transfer between copies at such a takeover
(`a_last_holder_that_cannot_drive_gives_the_states_to_the_copy_that_can` and the two after it).
At 10% loss, with a last holder that the gateways cannot hear, the wait put output up to 70 ms past 2 s from their restart in 3 runs of 400. All 400 had been approximate, and 12 still are.
The 2 s do not run from that restart ([note 3](../../docs/promises.md#where-they-end)). On the congested network such runs took 2.06 s at the median, and 2.12 s with a dead holder, for which nobody waits.

**A bequest could undo a survivor's work,** with no alarm. A restarted gateway says that a survivor may have driven it, but only once it is ready, and only until it obeys. The last holder had heard it
before that, and its states came after the heir's first order to hold. Now the heir remembers what the gateway said when it was ready
(`states_from_before_a_survivor_are_not_used_if_they_come_after_the_gateway_has_obeyed_a_hold`). The model `bequest` checks that rule and five others.

**[A limit](../../docs/limits.md#two-faults-at-once) is left,** `restarted-gateways-lose-a-living-state`: 7 of 720 congested runs are approximate, where 4 in 10 were. If nothing of the last holder's gets through as the gateways come back, the others hear just what they would
if it had died. Then the state is gone and output is owed, so they cannot wait (`the_start_is_approximate_if_nobody_hears_the_last_holder_just_then` runs both).

**A last holder that never heard the restarted gateways** sent nothing, since a bequest names a life. A link that was cut either way before the restart was enough, because no session begins.
Now a claimant that gets a promise from the same process that last asked it for a lease, with no sign of a bequest, asks it for the states and names the lives itself. It then waits as for any bequest.
The rules for using one are unchanged, and the model already lets a holder send at any time. That costs one message in protocol 9
(`the_states_are_kept_if_it_never_hears_the_restarted_gateways` and the three after it). Of 100 runs with that holder cut off both ways, so many were approximate:

| Network | Before | Asked, but not waited for | Now | Output after the restart: mean before, and now | Worst |
|---|--:|--:|--:|--:|--:|
| healthy | 94 | 31 | 0 | 1.62 s, 1.62 s | 1.72 s, 1.72 s |
| 10% loss | 93 | 39 | 21 | 1.65 s, 1.67 s | 1.85 s, 1.97 s |
| congested | 94 | 65 | 36 | 1.99 s, 2.00 s | 2.55 s, 2.66 s |

**That question was asked only once,** and only on a promise. Its answer was in effect sent once too, since a holder that the gateways do not answer takes that for a queue, and put off its repeats.
Now any answer from that holder to a pre-vote, a claim or a request shows that it lives. The heir then asks until the states come, within the same 0.5 s, and they are repeated as promptly. A holder that missed the claim answers too.
This replaces the rule that it must have stood itself (`a_last_holder_gives_its_states_though_the_question_or_its_answer_is_lost_twice`, `a_holder_that_is_asked_nearly_always_gives_its_states_on_a_network_that_loses_a_tenth`). In 1,000 runs, half with the cut one way:

| Network | Approximate: asked once | Now | Output after the restart: mean before, and now | Worst |
|---|--:|--:|--:|--:|
| healthy | 7 | 0 | 1.72 s, 1.72 s | 1.72 s, 1.72 s |
| 10% loss | 290 | 4 | 1.78 s, 1.75 s | 2.07 s, 1.89 s |
| congested links | 433 | 136 | 2.10 s, 2.09 s | 2.97 s, 2.82 s |

With a holder that is dead, or dies just then, the times are as they were. In the one remaining run that was traced, a rival had got a vote and lost. The heir cannot know that it never drove.
To repeat the answer without backing off saved only 21 more of the congested runs, and could fill a queue.

**After a hidden token.** If all the gateways go back to whole-machine snapshots while a survivor is away, nobody knows of its steps, and the last holder's older state passes for exact
(`nor_if_a_survivor_has_and_all_the_gateways_go_back_to_snapshots`, expected to fail). That is part of [`a-snapshot-hides-a-token`](an-image-can-hide-a-generation.md), and happens with no question if that holder hears the gateways.
The question extends it to one that does not. The `bequest` model leaves this out: it takes for granted that a gateway doubts its past after a survivor.
