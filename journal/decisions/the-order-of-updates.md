# The order of updates

*Replaced by [the ordered log](the-ordered-log.md).*

**Problem.** Copies must converge without a leader, a write begun after another was saved must come later whatever the clocks say,
and reads from one copy must never go backward, even after it has lost its disk.

## Written points
A version is a counter, the copy and its boot id. A write asks a majority for their counters, stamps above them, and is saved once a
majority has synced it. Copies show only what is saved, so whatever was read is found again by catching up.

Considered on paper and not built:
- *A hybrid clock.* One round trip, but the order then rests on clocks, and a copy with a wild clock wins for ever.
- *Stamp at once, and again if a peer has a higher counter.* One round trip as a rule, but one write can then appear under two versions,
  with a later write between them.
- *The holder as leader.* Writes would stop at every takeover, and the planes would no longer be apart.

With real processes on a busy machine (`baton bench`, rough), the two round trips and the sync took 1.5 ms at the median. One line
saved 17,600 single writes a second, or 680,000 points a second in batches of 100.

## Crash vectors without an order on lives
A copy can acknowledge, lose its disk, recover from peers that lack the write, and still be counted. The published cure, crash vectors
(Michael et al., DISC 2017), needs each node's lives to be numbered, and a wiped disk cannot number them without another protocol. Our boot
ids are random. So each message carries only a count of the new lives that its sender has met. Any change ends the asker's *round*, and an
answer counts only in the round of its question. `replica/peers.rs` has the argument. A restart costs a resend of whatever is in flight.

## Sensors: the plan had a hole
The plan was that a restarted copy shows only values produced after its start, and that a gateway moves its incarnation above any that
a copy shows it. That is not enough. After a blackout nobody remembers an incarnation, so the gateway may pick a lower one. And a deposed
holder produces fresh values in an old epoch.

A file at the gateway would mend only the first, and only until that disk is lost. Instead each stream's *era* (incarnation or epoch) is
a hidden written register, and values are shown only once their era is saved. That reuses write-back, catch-up and the log whole, and
a gateway's publisher needs no disk.

## A survivor's writes
The plan was to write them again as new writes. But a disk restored from a backup would then write them a third time, over everything since,
and a survivor that came back a week later would undo the week. Now the token's generation goes into the counter's high bits, and the writes keep
their versions. The order is: saved before the token, the survivor's, saved after a majority took the line back.
That lost saved writes, and [has been replaced](../bugs/a-survivors-write-replaces-a-later-saved-one.md).

## Anti-entropy
A heartbeat carries a digest and a count of changes. Equal digests move the peer's cursor for free; otherwise we pull what changed after the
cursor, as one snapshot, applied whole. Digests by bucket were rejected on paper: buckets come from different moments, so a reader could see
half a recipe.

## Bugs
| Found by | What | Now |
|---|---|---|
| Random faults, 4 seeds; and a review by hand | A starting copy filled a block from a deposed holder. The block was then not empty, so it took a lagging peer's page of the new era, older than what its last life had shown | No peer's page is taken before catching up |
| Random faults, 2 seeds of about 25,000 | A survivor showed sensors of an unsaved incarnation, as it must. After the token it called them good, lost its disk, and went back | They read as `unsaved` |
| Reading | A reconnected copy called its values good as soon as it heard its peers, before anti-entropy had run | Age counts from when it was last level with a majority |
| Review | A latch that control asked to save was dropped after one failed try | Retried until its point has a new version |
| The story for that fix | The retry ran as the cut healed, before the copy had learned of an operator's reset, and undid it | No retry until level |

The random test is now `checks/sim/tests/simulation/stories/dense_faults.rs`. The first bug appeared in none of the 150 seeds that CI runs. After both fixes,
28,000 fresh seeds passed. Thirteen rules were then removed in turn, and the plane's own tests caught ten. They missed an acceptor's promise, merging within one round,
and keeping two snapshots' chunks apart.
