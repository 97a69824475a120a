# Model checking, and a hostile reading

## The problem
The lease rules had been tried only against a random adversary, and ceilings, provisional starts, actions and the whole point plane only
argued about. Two things were done by someone who wrote none of the protocols: exhaustive models of the rules
([bounds and results](../../checks/modelcheck/README.md)), and a reading of `lease`, `line` and `points` line by line.

They found different things. **The models found where the guarantees end, and at first no wrong rule inside those conditions. The reading found the bugs,**
and most of those left a line stuck or dark, which the models do not look for.

Stateright was chosen over TLA+ because `cargo test` then runs it with nothing more to install. TLA+ was not tried.

## Keeping the states few
Every cut gives the adversary more, or drops only steps that could help the protocol.

| Change | Bounds | Before | After |
|---|---|--:|--:|
| A starting copy hears its answers in one step; backers kept at each voter, so that voters sort; no history that G2 implies | 3 copies, 2 gateways, 2 epochs, any restarts | not done in 20 s | 461,440 |
| No holders, only epochs that anyone may claim | 3 copies, 2 gateways, 3 epochs, no restart of a copy | 383,510 | 60,931 |
| The same change, which also lets a candidate win without its own vote, as the code does | 2 epochs, any restarts | 461,440 | 594,573 |
| Three clock rates, not 21 | one stamp and one promise | 594,576 | 6,738 |
| Requests are interchangeable | 2 gateways, 2 tokens | 3,649,021 | 2,055,919 |
| Who has met whom is kept only for rounds that have answers; no separate steps to propose, show or hear | 5 copies, 1 write, 1 restart | 942,921 | 13,528 |

Two ideas did most. Time lives in one tiny model, which shows an *order* that the others then use in its place. And nothing counts lives:
a stamp is of this boot or not, so any number of restarts is a finite search.

Stateright reduces by symmetry only depth first, which gives long stories. Hashing the renamed state, while exploring the real one, gets the
reduction breadth first and lets nodes keep their names. With several threads its search is not in order of depth (21 steps for a story of 13),
so searches for a counterexample use one.

## What the models found
**G1 does not hold "on any clocks" without conditions.** It does while a gateway keeps its fence. Once a gateway forgets it, G1 rests on the voters,
and their silent start rests on a clock: two restarts during one takeover, with silences cut short, let an epoch fall. The same happens to a token
if two gateways lose their disks in turn. The test that claimed G1 for tokens on any clocks with any lost disks failed for that reason. The claim was
wrong, so it became two narrower claims and a test of the limit.

**A token can be forgotten with good clocks, too,** in three ways that were first seen in the reading and then confirmed here. Each needs a gateway with a
lost or old disk that hears from no gateway that co-signed. Waiting for one without end would let a dead sibling stop a healthy gateway, so it now waits
a lease, and the rest is a stated limit.

**Wrong guesses.** Three rules were expected to be needed where they were not:
- *A gateway waits between two tokens.* Every co-signature of the later token is itself a fence, and all gateways sign, so the model holds without the
  wait and no longer has it. The code keeps it, since it comes free and covers a gateway that the later token leaves out.
- *A fence must be shown in the same boot.* While no copy restarts, a fence proves that a majority will sign nothing older, whichever boot showed it.
  The rule is needed only when a backer forgets its vote in flight, which takes 14 steps.
- *Paxos's promises, for running an action once.* At one gateway, two records of an id cannot both run, because each is stamped before the other is
  saved. The promises are what stop an id from running at two gateways.

The order of the silent start, until then argued only by hand, is needed: 15 steps and two restarts. Copies that are catching up may acknowledge
any write without harm, not only a write-back.

## A wrong rule, found before it shipped
Later, voters were allowed to sign a little before their older promises end, and to hand what is left to the claimant. The first design let a claimant
stop caring about those remainders once *one* of its certificates had waited them out: a majority has then promised its epoch and is free, so what older lease could still be signed?

But votes can be stale. A voter signs, restarts, learns the older epoch again from witnesses who have not heard of the new one, and signs a fresh lease for it.
Its old vote still completes the claimant's old request. That had always been harmless, because the request's stamps have expired by then and no gateway takes it.
The new rule gave that dead certificate a meaning that outlived it. It was seen by hand, and the model then broke G2 with it in 19 steps: two restarts, no bad disk, good clocks.
So each certificate waits for its own votes (`EachCertificateWaits`). That form holds however early the voters sign, and costs the search up to 15% more states.
It also holds if the claimant, like a voter, takes a promise as void once that life of the gateway shows a higher fence.

## What the reading found
| Where | What | Now |
|---|---|---|
| A candidate | It drew its epoch above its backers' promises, but gave up if anyone had ever refused it with a higher one. After a voter took its ceiling as promised and then died, it climbed one round at a time, 1,024 times, or for ever past a token's generation | mended |
| Reseeding | It existed only in the point plane. With most ceilings gone, no majority could ever vote again. A test of real processes met this at the same time | mended |
| A new holder | While it waited for saved setpoints it held the outputs, with no interlock and no limit, and that put off the safe state | it falls silent, and the safe state comes |
| An old disk (G2) | "Caught up" was taken to mean "not old", but points do catch up from an old disk, and its ceiling then counted toward a provisional start | mended, at the second try: the first fix was lost in a restart |
| A vote | It named its request by a stamp that two epochs of one copy could share, which made a certificate that no gateway would take | mended |
| After a token | The fence was sent once. One lost datagram left every gateway dark for a lease | mended, at the second try |
| A claimant that no gateway hears | Voters sheltered it for two leases (G4) | mended |
| A provisional voter | When the missing copy returned, it took its own fresh ceiling as promised and forced an election | mended |
| A delayed scan | One from a gateway's last life restarted the loops from old outputs | mended |
| A copy with a blank disk (G6) | It could fill sensors from a restarted gateway's low era, and then take a peer's page older than it had once shown | mended |
| Control's own writes | A latch that found no majority for 1.6 s was dropped in silence | mended |
| The first fix for reseeding (G2) | It rested on the survivor's own clock, which may freeze | it rests on a lease asked for after the question |
| A cold start of five copies (G2) | Answers were kept for ever, so disks lost in turn could add up to a majority that never was | they go stale in 500 ms |
| The drive threads | The clock must be read after a datagram is received, or a promise can begin before its stamp | they do |

No panic was found that a message from an honest node can reach.

The last but one was found by hand and is beyond the bounds searched, and its fix narrows the window without closing it: it needs three bad disks within
one start, two of them within 500 ms. Rounds, as the point plane has them, would close it.

`Io::is_settled` was then asked by nobody, which became wrong once a write could be in flight when a fence is reported. [A gateway now asks it](a-fence-and-a-write-in-flight.md).

**What the reading missed.** Later tests found that a leaving holder looped for ever once its successor had fenced, and that a token's
refresh could displace a later epoch's. Both were in code that had been read for just such faults, and the second had been seen and judged harmless.
