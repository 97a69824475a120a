# Sixty lines once collapsed together on a bad network

**Showed.** In [one benchmark](../decisions/the-gap-measured.md) on the busy network, all 60 holders were cut from their gateways. The median gap was 1,013 ms where other runs have 310, there were 35 needless takeovers, and 6,498 writes failed.

**Cause.** Not proved, and it can no longer be: the relay that plays the network was suspected, but its own lateness was not recorded in that run.
Two collapses of a line's own making have since been found, and either could have fed it: [a line that stays in its own queue](a-line-never-leaves-its-own-queue.md), and [a takeover that fills one](a-takeover-fills-its-own-queue.md).

**Fix.** Those two. Since then the `congested-network` drill has passed once on 60 lines, with a longest gap of 1,044 ms, and [three congested benchmarks](../decisions/what-the-fixes-cost.md#speed) of 60 lines had no gap over 1,563 ms.
That shows no collapse in four runs on a worse network, and not that there can be none.

**Test.** `a_line_in_which_nothing_fails_does_not_fill_its_own_queue`, and that drill, which the tests run on one line.

**Cost.** None of its own.
