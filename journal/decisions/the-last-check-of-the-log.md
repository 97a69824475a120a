# The last check of the ordered log

A reader who wrote none of the product ran the outside checks on an optimised development build of 20a8f1bb. They are not in this repository.
A fix to pairs (5739f45a) came later, and was not in that build. Other work shared the 32 cores, at a load of 6 to 110. Every run is counted.

**Result.** No overlap, falling epoch, lost saved write or repeated dose was found. **One promise was broken, once: a motor started again after a survivor had stopped it.**

## The promises

Each run recorded six lines for 260 s of faults under load, and judged 57 promises of 108. None asked for pairs or revisions.
Three runs were planned. The fourth was added since those all had `restart = "strict"`.

| Seed | `restart` | Faults | Writes | Held | Broken | Void cases |
|--:|---|--:|--:|--:|--:|--:|
| 164501 | strict | 655 | 90,572 | 57 | 0 | 72 |
| 164502 | strict | 652 | 88,746 | 57 | 0 | 11 |
| 164503 | strict | 611 | 85,943 | 57 | 0 | 5 |
| 164504 | provisional | 673 | 100,311 | 56 | 1 | 0 |

A case is void if something was late, but so was the check itself. All 88 fall in two stalls of the machine's real disk, of 1.9 and 1.3 s, while the first three ran side by side.
Eighteen are writes that got 503, and five are statuses of `degraded`. The other 65 are older values that one copy showed, marked `stale`, for 2.0 s where 1.5 is allowed.

### An older start undoes a survivor's stop

| At, s | What happened |
|--:|---|
| 0 | Copy a is cut off from b and c |
| 0.81 | b and c save the mixer's `.CMD` = 2, automatic |
| 2.02 | a is granted a token |
| 4.42 | As the cut heals, a takes `.CMD` = 0, and answers 202 |
| 4.47 | The mixer stops |
| 4.57 | **The mixer starts.** a has learned of the saved write, and logs the conflict: `unsaved=0.0 saved=2.0 kept=2.0` |
| 5.97 | Another client's stop takes effect |

A survivor's write [gives way to a saved one that it had missed](../../docs/points.md#a-survivor), since no node can tell which came first. That much is meant.
But the write that wins then acts as a start, though whoever gave it never saw the stop. Nothing was late, and no copy restarted, so `restart` seems to play no part.

**The cause, found afterwards.** The log refuses an order from before a halt that it holds, and control one from before its own trip or a halt that could not be saved.
A survivor's halt was neither, so a missed start counted while within its deadline of 5 s. Two stories in `undone_halts.rs` showed that, for a stop and for a lock-out.

**The fix.** A motor notes when a survivor halted it, and takes back any order from the log that is not dated later. Control then saves the halt again.
To move the motor's existing cutoff was not tried: it could void the survivor's own next start. The price is two words of state for each motor, and that a start saved within about a cycle after the halt may be taken back too.
Only motors' orders are covered: a hand station, a loop's mode or an interlock's point still gives way to the missed write. The outside checks were not run again. [Pins](a-halt-pins-its-point.md) have since replaced this fix, for every kind of halt.

## Stories of old bugs

| Stories | Sound | Show their bug | Cannot be set up |
|---|--:|--:|--:|
| 118 bugs fixed before 0.1.0 | 116 | 0 | 2 |
| 40 bugs found in 0.1.0 | 39 | 0 | 1 |
| those 40, without their triggers | 40 | 0 | 0 |

The 118 were not run without their triggers. These three count as not passed:

- One expects `baton apply` to add two copies, which it refuses. A variant that follows [the runbook](../../docs/runbooks/start-from-a-backup.md) kept the valve shut and the lock-out in force, but stops the line.
- One waits for a 200 to a start that was held up until after a lock-out. That now gets 409. In a variant that takes any answer, the pump stayed off.
- One takes a backup at a survivor, which is refused on purpose, as at [the check before](the-last-check-of-0-2.md).

## Changed tests

| Change | Verdict |
|---|---|
| A story of late answers avoided a dead leader, whose messages had held an election for 800 ms | That no longer shows. The story runs under every leader again: the worst of 60 runs took 176 ms, of 200 allowed |
| After a reseed, the judge let any setting go back for ever | Too loose. It now excuses only settings from before the first write saved since. It hid nothing in the fixed seeds |
| The judge looked only at points that had changed | It could miss a part of a batch going back after a reseed. It now looks at all when any goes back. It hid nothing in the fixed seeds |
| A refresh takes two round trips, and a point with a write in doubt is `stale` | Accepted, as costs of the log |
| A survivor's batch is judged at the version that its client was told, and its write may give way to a saved one that it had missed | Accepted: that is the documented rule, though it leads to the breach above |
| Waiting gateways with true clocks became an expected failure | Looser, and listed as a known issue. Nothing bounds how often they are late |
| `loss-after-a-waited-lease` and `restarted-gateways-lose-a-living-state` became limits | Accepted. Each has a story of two histories that look alike, and the same faults as before |
| On paired lines the judge allows every announced approximate start | **Wider than [the promise](../../docs/promises.md#pairs), and not mended.** Without it 138 of 300 seeds fail. They were not sorted into allowed and not, so only stories guard this |

One simulated storm had shown a gap of 2.2 s, after both gateways refused the fence that opens an era. A new story places that refusal by hand.
In all 32 runs, paired or not, output came within 114 ms. So the refusal alone is not the cause, and that gap is unexplained.
