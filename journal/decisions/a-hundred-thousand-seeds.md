# A hundred thousand seeds

**Problem.** With control's state committed at the gateways, 18 of 100,000 seeds failed, and several stories passed only with their own random draws.
Each fix shifts the draws and uncovers others, so the search was run after every batch. All figures are in simulated time.

## What the seeds found

| Cause | Fix |
|---|---|
| One straggler from a gateway's last life took its place at a copy, and later ones kept the true life out for seconds. It looked like a chain of needless takeovers | A life is kept while it is heard, unless another shows a higher fence, or is ready while it is not |
| Each straggler from a copy's last life counted as a restart, and ended its peers' rounds: 40 and more in two seconds | A life that has been replaced is ignored while the present one echoes our heartbeats |
| An overdue pre-vote is repeated every 400 ms, so a restarted voter was asked late | Its first question brings the next pre-vote forward |
| A dead gateway's last stamp bound a voter again, once the first grant had been forgotten | The grant is remembered while that life is quoted |
| Echoes out of a deep queue let a copy that no gateway heard be elected | An echo names its probe, and one older than a lease does not count. With a limit of 500 ms, a queue that had half drained filled again |
| A gateway that woke from a stall took two scans under one stamp, or sent two in one instant, and the holder stepped backwards | Scans are a millisecond apart at least, and the holder orders them by when they were taken |
| A holder went on from first steps that no gateway had obeyed | It begins from the blank state again |

The backward step was found by a new check, written because removing the rule `every-step-is-young` went unnoticed.

The judges were wrong six times. A refresh was held to what the next epoch's was owed. Slow queues between a copy's planes were not reported as a fault of the point plane.
A copy's silent start ran while its host slept. A copy's first life counted as having heard a gateway that never worked. A motor that had never stopped counted as started.
And a device was read back between a command and its move, which a real gateway does not do.

## Slack for the slowest takeover

A holder loses two gateways on a saturated network, and one of them dies. The successor waits out that one's lease, and one long spell of loss on the last hop then breaks 2 s.
The lease was long because the holder went on quoting a gateway for 400 ms after its last sign of hearing.

| Quoted for | Renewed at once when it hears again | Median | p99.9 | Late in 40,000 | Lapses in 20,000 congested minutes |
|---|---|---|---|---|---|
| 400 ms | no | 1,561 | 1,888 | 15 | 13 |
| 250 ms | no | 1,365 | 1,764 | 1 | 30 |
| **250 ms** | **yes** | 1,382 | 1,814 | 4 | 4 |
| 200 ms | yes | 1,322 | 1,751 | 3 | 9 |

The cost is one more renewal whenever a gateway comes out of doubt. 200 ms is no more than a sign's age in health. My first version renewed at every report if the holder's clock had stopped, and so kept it
in place for ever; the seeds caught that. Two smaller changes are in every row. A gateway answers a command that came too late with a scan, since its holder repeats those steps until it has one (23 late in 32,000 became 12).
And the wait for a better candidate counts from when the line needed one, not from each fresh pre-vote.

## Two stories were wrong

- One wanted exactly one election. In 2 runs of 32,000 two claims cross on the wire, and only the later gets a lease. It now wants exactly one lease in every run, and allows one crossing in 300.
- One took a gap under 1,000 ms as a sign of the wrong cause, but a lease that is waited out can be that old: 146 of 32,000 were, down to 944 ms. It now checks the cause itself, and a bound worked out from the timing.

## What is left

Spells of loss have no longest length, so no slack makes 2 s certain. On the saturated network, about 1 such takeover in 10,000 is late, by up to 150 ms.

With 32 other draws (`STORY_DRAWS`), these stories failed. Their limits were left alone.

| Story | Draws |
|---|---|
| A deaf gateway does not move the line | 7 |
| Five hours of congestion end no lease. Each of the eight lapses that I read followed 380 ms or more without a command | 3 |
| A recipe goes to each copy about once | 3 |
| Sensors are current ten seconds after heavy loss, at a round trip of 340 ms | 2 |
| Two takeovers on the saturated network; and one on the congested, where the line had begun to move before the kill | 1 each |

Seed 59178 is late by up to 0.1 s, or passes, as other changes move its draws. It was the one failure of the 100,000 at `578932e`: a gateway stalls just as a queue seconds deep stops filling, and the successor waits out its lease while the queue still drains.

Seeds 135211 and 168659 showed that thousands of pending recipe points cross a congested network too slowly after a blackout: one copy had not caught up in 15 s, and an approximate start took 2.4 s.
