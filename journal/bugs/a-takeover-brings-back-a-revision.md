# A takeover brings back a revision

**Found by** the simulator: seed 31048883.

**How it shows.** A pair's writer obeys a new revision. Its partner then starts approximately on the one before, until the log has a leader again. In the seed that was 80 ms.

**Cause.** The holder led the log, and was cut off with the writer just as it committed the revision. It took that up, and gave it to the writer. Nobody else knew that it was committed, so `baton apply` had not been answered.
The next holder's survey rightly found no such saved entry. The writer was out of reach, so there was no state to tell it either.

**Fix.** A holder [uses a revision only once a majority has heard of it](../decisions/a-revision-behind-a-majority.md), and asks a majority before an approximate start. These were weighed first:

| Fix | Why not |
|---|---|
| An approximate start waits while the log ends in an uncommitted revision | Only a leader settles that, and an election needs disks, which a takeover must not wait for. The entry may also be only at another copy of the majority |
| The same, for half a second at most | It would mend the seed and not the story |
| A copy takes up a revision only once a majority knows that it is committed | This is sound. But a copy refuses writes while its log has a revision that it has yet to take up, and a survivor or a holder that is cut off would never get that word. Those, a restart and a change of voters each need a rule |

**Tests.** `a_takeover_brings_back_no_revision_that_the_dead_writer_had_left` and `a_new_holder_that_has_only_heard_of_a_revision_makes_no_start_on_the_one_before`. They place each fault, and stall the others' disks.
