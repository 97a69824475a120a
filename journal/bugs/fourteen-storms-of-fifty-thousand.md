# Fourteen storms of fifty thousand

**Open.** The release's code ran 50,000 fresh seeds from 11000000, and 14 failed. None is traced, so some may be the judge's errors. `scripts/simulate --replay SEED` shows one, at 667eb619: any change of traffic shifts them.

| Seeds | What the judge says |
|---|---|
| 11004000, 11025908 | A copy shows a part of a write. In the first, former survivors are just then writing their unsaved values again |
| 11036421 | Control's state has 68 for a setting, and the log 426 at that place |
| 11026170 | A takeover moved a valve by 1.1% |
| 11010405, 11015154, 11017013, 11023982, 11025407, 11036879, 11038369, 11038792, 11039232, 11049308 | Output is late. The last had none for 15 s from when a majority could drive, and the others for under 6 |

**The rate may have risen.** It was [5 in 30,000](five-storms-of-thirty-thousand.md) before, and 1 in 10,000 at 6f50ebed, when those were mended. Pacing, pings, the log's acknowledgements and the dating of halts have all changed since. Sweep those commits first.
