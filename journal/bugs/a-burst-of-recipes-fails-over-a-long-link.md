# A burst of recipes failed over a long link

**Found by** an outside test. Two of four copies, 70 ms apart, each took 130 recipes of 120 points at once, and 91 got 503.

**Cause.** Such a recipe travels whole. But on seeing its entry, its copy took it to have gone ahead, and counted 76 of its 1,300 bytes as arrived. So its window hardly grew.

**Fix.** It counts what it sent. In the simulator 63 to 116 of the 260 failed, and now none does.

**Test.** `recipes_that_come_all_at_once_at_two_distant_copies_are_saved`.

## What remains

`a-burst-of-large-recipes-times-out` was left open, and [has since been narrowed](writes-collapse-under-overload.md). These many writes got 503 on three simulated copies, each burst within 512 kB at its copy:

| At each copy | Round trip | At one follower | At two |
|---|--:|--:|--:|
| 500 recipes of 80 points | 100 ms | 0 | 0 |
| 400 of 120 | 70 ms | 4 | 127 |
| 50 of 500 | 20 ms | 0 | 17 |
| 50 of 500 | 70 ms | 7 | 56 |
| 9 of 5,000 | 70 ms | 5 | 12 |

Two bounds probably leave too little for a write's 1.75 s: 32 pieces in flight from a copy, and 64 kB that any follower may lack. Both protect a takeover, so neither was raised.
