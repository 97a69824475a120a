# Congestion sets in, and the line moves needlessly

**Showed.** When a quiet network turned congested all at once, 27 of 1,000 simulated lines changed hands. Before [repeats were held back in a queue](a-line-never-leaves-its-own-queue.md), about 6 did. A busy network moved a line now and then too.

**Cause.** A copy counted complaints however close together they were. Once one gateway had found the network slow, three were enough, and the others still sent theirs 16 ms apart.
On the busy network a sibling's doubt, the scan 10 ms later and one repeat made three complaints of a command that was 3 ms late.

**Fix.** Complaints must span nine tenths of what so many would at the slowest gateway's response timeout. A cycle is always enough, so that a slow network loses no time.

**Test.** `complaints_count_only_if_they_are_as_far_apart_as_the_slowest_gateway_expects_answers`. Of the same 1,000 lines, 9 now change hands.

**Cost.** A takeover on the busy network takes about 25 ms longer. One on a quiet network takes what it did.

**Tried.** Letting the timeout jump to the last two round trips left 16 of 1,000.
