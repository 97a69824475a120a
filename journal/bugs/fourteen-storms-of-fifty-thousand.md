# Fourteen storms of fifty thousand

**Open.** The release's code ran 50,000 fresh seeds from 11000000, and 14 failed. [Three are traced](#the-three-that-still-failed). The other eleven pass on later code, which may only hide them. `scripts/simulate --replay SEED` shows one, at 667eb619: any change of traffic shifts them.

| Seeds | What the judge says |
|---|---|
| 11004000, 11025908 | A copy shows a part of a write. In the first, former survivors are just then writing their unsaved values again |
| 11036421 | Control's state has 68 for a setting, and the log 426 at that place |
| 11026170 | A takeover moved a valve by 1.1% |
| 11010405, 11015154, 11017013, 11023982, 11025407, 11036879, 11038369, 11038792, 11039232, 11049308 | Output is late. The last had none for 15 s from when a majority could drive, and the others for under 6 |

**The rate may have risen.** It was [5 in 30,000](five-storms-of-thirty-thousand.md) before, and 1 in 10,000 at 6f50ebed, when those were mended. Pacing, pings, the log's acknowledgements and the dating of halts have all changed since. Sweep those commits first.

## The three that still failed

Replay them with `--basic`.

**11026170 was the judge's error.** The first command of an approximate start brought five steps, worth 0.5%, and missed the valve, whose device was away. The next added 0.56%.
The judge allowed for lost steps in a first command that reaches the valve, and for later commands that miss it, but not for a first that misses it. It now counts those steps too, for no more than they moved the output.

**11015154 is [mended](#a-ceiling-that-nobody-can-raise).** Of four copies, b had restarted and caught up. Cuts then kept it from learning the epoch until the log had lost its leader. It took the ceiling as promised, and no room had been made above that.
So it could sign nothing until the log could save again, which took the fourth copy's return. It had the gateway's word, but uses that only once a candidate has asked for its vote, which came 6 ms too late.
Taking the word unasked [was tried before, and let an epoch fall](waiting-gateways-are-driven-late.md). Making room at every start is untried. It would use up a generation's epochs sooner.

**11025407 is [loss after a waited lease](loss-after-a-waited-lease.md).** A holder stalled as it got its lease, on a line that waits, with clocks up to 10% slow. Spells of loss began just as that lease ran out, and output took 2.17 s.

## A ceiling that nobody can raise

A starting copy now leaves its ceiling alone if the log has no leader, no room has been made above it, and the gateways have given their word for a lower epoch. At first any word would do, even one that is the ceiling itself, which an older test caught. To take it would gain no vote. The copy stays free to take that word when a candidate asks.
This only puts off a step, so it needs nothing new of the models. All ten late seeds pass, of which only 11015154 still failed before it. [A later search](a-search-with-every-hazard.md#open) found another cause.
