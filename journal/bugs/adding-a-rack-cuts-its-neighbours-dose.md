# Adding a rack to a pair cut a dose on its neighbour

**Found by** an outside test. Release 0.2.0 has it too.

**How it showed.** A healthy pair gained a sound rack that answered in 5 to 10 ms. In a quarter to a half of such revisions the pair switched within a second, which cut a dose on its other rack.

**Cause.** A device counted as failed until its first round had ended. If the spare's ended before the writer's, the holder saw a writer that had lost what the spare had.

**Fix.** A device that a revision adds is untried until its first round ends. A gateway that has just started still counts its devices as failed, so that it does not pass for an able spare.

The fear was that a dead new rack would now cause a switch, since one partner's first attempt fails before the other's. It does not: the holder waits for the spare's scan, and that waits for the same attempt.
But [the wait itself did harm](a-dead-new-rack-stalls-its-neighbour.md), so now only the writer counts the device as untried.

| The new rack | Doses cut before | After |
|---|---|---|
| Answers in 5 or 10 ms | 5 of 24, at 5 ms | 0 of 32 |
| Is off, is mute, has one connection, or answers only the writer | 0 of 24 | 0 of 24 |
| Answers only the spare, so that a switch is right | 6 of 6 | 6 of 6 |
| Answers in 15 ms, one request at a time | 11 of 16 | 5 of 8 |

With the last, the pair goes on switching long after the revision, so that has [another cause](a-slow-rack-keeps-a-pair-switching.md).

**Test.** `a_device_that_a_revision_adds_does_not_count_against_a_writer_that_awaits_its_first_answer`.

**Cost.** None was seen.
