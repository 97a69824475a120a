# A burst of recipes failed over a long link

**Found by** an outside test. Two of four copies, 70 ms apart, each took 130 recipes of 120 points at once, and 91 got 503.

**Cause.** Such a recipe travels whole. But on seeing its entry, its copy took it to have gone ahead, and counted 76 of its 1,300 bytes as arrived. So its window hardly grew.

**Fix.** It counts what it sent. In the simulator 63 to 116 of the 260 failed, and now none does.

**Test.** `recipes_that_come_all_at_once_at_two_distant_copies_are_saved`.
