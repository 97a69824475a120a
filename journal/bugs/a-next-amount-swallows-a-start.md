# An amount for the next batch swallowed a start

**Fixed.** Tests: `crates/control/tests/line/amounts.rs`.

**How it showed.** An outside test wrote `UNIT-RECIPE.START` over OPC UA and, without waiting, the next batch's amount. Both answers were `Good`, and no batch began, 8 times of 8. Half a second apart, it worked.

**Cause.** A start takes each amount as it stood at the start's turn in the log. If the cycle's only write of an amount came after that turn, control called the value unknown, and took the start back.

**Fix.** The amount is then the one from before the cycle.

**The wrong guess** was that this is all. A copy that takes a snapshot, or whose drive thread has stalled, hears only each point's last write. A start with 250 kg, followed by 300, would then have got the recipe's 100.
So `Writes::has_gaps` says when that can be. Only then is such a start still taken back, as it is behind a burst of 32 writes of one amount. An answer to a question is read in the same way.
[The log now keeps a start's amounts](a-later-amount-hides-a-start.md).

**Found beside it.** A start got the amount that had come with a failed start earlier in the same cycle. It now gets the recipe's, as it does a cycle later.
