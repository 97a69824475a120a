# Changing a line's copies while it runs

**The problem.** A node's id was its position in the file, and a majority was a count. Going from three copies to five
meant a new plant, and a dead machine could be replaced only by one with the same address.

**What was built.** A node's id is a slot that it keeps. The engineer edits the list of copies, and the same file is
applied up to three times. Each [revision](revisions.md) works out the next step from the one before (`model/src/node_ids.rs`):

| Step | Who is on the line | Whose word counts | May follow once |
|---|---|---|---|
| joining | the old set and the newcomers | a majority of the old set | at once |
| joint | the same | a majority of the old set *and* of the new | the newcomers have caught up and can vote |
| final | the new set | a majority of it | most of the new set have **inherited**, and one of it holds the line |

The joint and the final step each begin a **stage**, which is a number. Of those conditions, only inheriting is for safety. The copy that is given a
revision checks both (`points/src/replica/inheritance.rs`), so no tool can hurry them.

## The rules

1. **No word for the past.** A copy that has reached a joint stage signs no lease for a holder that has not, and none of its answers
   counts toward a write, an action or a pre-vote there. So once most of the old set have reached it, the old set alone can do nothing.
2. **Inheriting the points.** Each copy of the new set merges snapshots from most of the old set, taken at the joint stage and within one
   round, with pending writes and open ballots, and syncs them. Every write of an earlier stage is in one of those, by rule 1, even one that is answered later.
3. **Inheriting the promises.** It then asks most of the old set, at the joint stage, what they have promised, waits for one lease, and takes the highest as
   its own promise, under its ceiling. No lease of an earlier stage outlasts that wait, so their grants need not be handed over.
4. **A starting copy's witnesses are at its own stage,** in both planes, and in a joint stage it needs them from both sets. So a later life of an heir has inherited too.
5. **A new stage asks again.** Open requests for a lease, acknowledgements, counters, ballots and snapshots all begin afresh. The lease that the holder has stays good.

Rule 3 comes after rule 2 because promises have no rounds. A copy could answer at the joint stage, lose its disk, and start again at the stage before. Once
any copy has inherited the points, no copy can catch up there. That needs a copy's elector to be given a revision no later than the news that it has caught up, and both go by one queue.

## Gateways need not confirm it

The first plan had leases need both majorities until *every gateway* had stored the new set, and an absent gateway isolated and given a new key. That makes a dead
gateway block the replacement of a dead copy. It also rests on a disk that may come back empty.

With rule 1 the voters enforce the change. The holder counts by its own stage, and uses no other certificate. A gateway's check of the signatures only guards against a stolen key, so in a joint
stage it takes a majority of *either* set. It therefore obeys a holder that is one step ahead of it or behind it, and no cycle is lost. The model has no gateways: any complete certificate is obeyed.

## Options that were not built

- **One copy at a time,** with no joint stage, since any two such majorities meet. It needs the same inheritance between steps, so it saves no rule. Three to five would be
  three revisions and two waits, and replacing a copy four revisions. A gateway would need to remember the previous set, or it would reject the holder's certificate for a moment.
- **Never reusing an id.** An epoch has three bits for its owner, so a line could have had eight copies in its life.

## Ids that are used again

A newcomer takes an id that nobody has had, or else one whose copy was already gone in the revision before. To the protocol it is then a later life of that copy with
an empty disk, which was always allowed. The one new thing is that the earlier owner may still run. But a node talks to one key in each slot, and the newcomer stands only in a later
joint stage, on the pre-votes of a majority that has dropped the old key, so its epochs are above any that the old owner can lease. A gateway that remembers the old owner's log position
calls the newcomer's disk old, which only makes it catch up from witnesses, as it would anyway.

## A new address

My first design gave a copy its new address in one revision, and called that a restart. A reviewer broke it. Copy b is moved because its machine cannot be reached, but it is alive, and the holder has not fetched the
revision. The new b keeps its silence and votes, while the old b is still making grants that the new one knows nothing of. Two windows overlap. A start's silence protects only against a life that had *ended*.

So a copy that moves leaves the voters, and joins again as a newcomer. The same function takes those steps, one copy at a time, and the special checks for a move were deleted. The price is four or five revisions, and a line of three has two
voters meanwhile, which is no worse than having that copy down.

## Gateways

Gateways are added and removed in one revision. They vote only under a token, which names its own. What they alone remember is a token that no majority has followed. So nodes change only while most copies see a majority's epoch
driving. I first had the proposing copy look for a token's trace, and the reviewer pointed out that a majority which is cut off from the gateways has none.

A gateway can follow a holder that is one stage ahead, but not two. So a step also waits for every gateway that is in reach to have the present stage. That is for the output's sake, and a dead gateway still delays nothing.

## What the checks found

- **The model** ([bounds and counts](../docs/model-check.md)) found nothing wrong, and a violation for each of twelve rules left out. With a step for each copy to hear of each stage, no bound of the lease model finished in 25 s. A copy now hears only when a
  rule needs it to, since hearing sooner only makes it refuse more.
- **My second economy hid two rules.** Heirs took turns, and then leaving out "within one round" broke nothing in 54 s of search, nor "points first" in 60 s. The first heir's turn moves the old set on, and shields the second. Both break once heirs may
  also inherit together, in 11 and 16 steps.
- **The simulator**, seed 659 of `--hazards members`: a set of two, one lost disk and a restart of the other. No majority of disks was sound, so the line never started again. Everything is on both of two, so either disk now does for a cold start.
- Seed 5725: a copy keeps four proposed texts. A stream of new proposals displaced the one that a vote waited for, each time before it was asked again, and no revision was ever chosen. That one is now kept.
- Of 30,000 seeds with every hazard, 4,825 reached a joint stage, and five broke G4. In four (5478, 16500, 21482, 25705) a starting gateway waited for a *newcomer* that was down, in case it had been a survivor. A newcomer can
  now be no survivor, and a gateway waits only for voters. It also takes no answer from a later stage than its own, since it would not know whom else to ask.
- In the fifth (9422) a copy had missed the revision that named the newcomers, and its point thread was then stalled, so it could not vote for one. It has no key for a copy that it has not heard of, and to make every old copy confirm
  that revision would let a dead one block its own replacement. So there I narrowed the audit's new check: during a change, a copy whose point plane is faulted is not counted toward the majority that owes output.
- Paired seed 410768: an idle partner had a later fence than the holder, which was on its way out. It could not stand again, and took that fence for a successor's, so it invited nobody and the change never ended. It now invites for as long as the writers obey it.
- A link that was dropped and made again in one process would have begun its challenges at zero, so that a replayed greeting brought back an old session key. I saw that while writing it; `wire/tests/links/members.rs` holds it.
- The audit judged neither G3 nor G4 during a change. It now allows output on a majority of either set, and demands it from a majority of both.

## Measured

`baton bench --lines 2 --case change-copies --rounds 5` goes from three copies to five and back, and removes the holder each time. With the dev profile, on a shared machine with no core to spare, its 20 applies lost no cycle and no saved write.
The gap was 116 ms at the median and 118 ms at most. An apply took 2.6 s at the median and 4.7 s at most, most of which is a newcomer's silence and an heir's wait, a lease each.

## What it costs, and what is left

- In a joint stage a line needs both majorities, and is no better off than the weaker set. If a dead copy is being replaced, there is nothing to spare until that is done. There is no way back from that stage but forward, and then a second change.
- A removed copy may never hear that it was removed. It can do nothing, but while it runs it shows clients its last values, as any copy that is cut off does. It also counts among the disks of the set that it left, of which only a minority may be old.
- A provisional copy does not vote on revisions, and is not inherited from, since its disk may be old. So if a copy dies for good and another then restarts, the dead one must be started with an empty disk before it can be replaced.
- A node that knows none of the present copies cannot fetch anything. It needs its host's share again.
- Blackouts during a change are checked by the simulator and not by the model. An id's reuse is checked by an argument and by one test on real processes.
