# A failed write takes effect when a cut heals

**Showed.** C was down. A write got a 503 while A and B were cut apart. They met a minute later, and the valve moved: in 5 tries of 20, or 16 on a provisional line.

**Cause.** There were three. A new holder's refresh gave the batch to control, and so bound it, before the writer's next tick had withdrawn it. The writer fetched it back from
its helper's snapshot. And a provisional helper was bound from the start.

**Fix.** Every copy remembers the withdrawals that it has heard of, and does not take such a batch from a copy that would let it go. A refresh that finds a batch which is over 1.5 s old
gives its writer as long as a write-back would. That also covers a holder that need not ask the writer at all. A provisional helper lets go as a serving one does, which the `points` model allows.

**Test.** `a_failed_write_stays_failed_when_its_writer_or_its_helper_takes_the_line_after_a_cut`, and the two after it.

**Cost.** A holder that finds such a batch uses the saved settings up to 0.8 s later, usually 0.2 s. Snapshots name the batches that can be let go. If every withdrawal in that time is lost, the write can still land.
