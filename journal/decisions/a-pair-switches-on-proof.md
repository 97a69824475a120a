# A pair switches on proof

## The problem

A switch cuts every dose that runs. The holder decided on one by comparing two snapshots, in which "untried" beat "failed" and one good answer forgave a failure.
So a race between two gateways' first requests was enough. Outside tests found it four times, and the fix for one case caused the next two:

| Story | What it cost |
|---|---|
| [A rack that is too slow for two clients](../bugs/a-slow-rack-keeps-a-pair-switching.md) | 36 switches in 30 s in the simulator, and 6 doses of 8 on real processes |
| [A dead new rack with one connection](../bugs/a-dead-one-connection-rack-cuts-a-dose.md) | A dose elsewhere, in 7 runs of 7 |
| [A stop just after a dead rack is added](../bugs/a-stop-after-a-dead-new-rack-loses-cycles.md) | 0.5 s of commands |
| [A switch while a sound rack is added](../bugs/a-sound-new-rack-spoils-a-planned-switch.md) | A refusal in 5 runs of 48, and 3 of those switched all the same |

## The design

The gateways say more, so that the holder need remember almost nothing (`line/src/driver/pair/reach.rs`).

1. **A device that either gateway has yet to try counts for nothing:** not in a switch, a stop, a drain or `SYS-SPARE`. It is so for one round of requests, after a revision that adds it or changes its map.
2. **A device is lost only if a writer has had more of it** under this revision. Any other lead brings a switch that waits for the doses.
3. **Each doubt costs half a second of unbroken lead.** One is a dose on a device that the writer still has. The other is a failure of the spare's at that device in the last 15 s. With neither, the switch comes at once.

| Rule | What it ends by itself |
|---|---|
| 1 | The lost cycles at a stop, and the refused switch |
| 2 | The dead rack with one connection. Also a new rack that only the spare reaches, or that refuses a wrong address to both |
| 3 | The slow rack: at most 2 switches in the same 30 s, and no dose cut |

Control hears of a lost rack during that wait, as it does behind a single gateway. Only a switch that comes at once keeps the writer's scans back.

The holder goes by the last two statements that list the same devices. It used to guess accounts from their sums when a statement was missing, and a sum cannot say "untried".
The partners change over at different moments, so a copy keeps each one's last statement under the revision before too.

## Options

| Question | Option | Verdict |
|---|---|---|
| How to end the race | Prove a device before its revision is saved | It can fail just after the proof |
| | Carry a dose through a switch | That moves its timing and its verdict to another clock and another log |
| | Refuse `one_connection` behind a pair | Such meters and bridges would need a single gateway, where no phase of the pair may own them |
| Who remembers a device's past | The holder | A takeover forgets it, and a lost statement hides a failure |
| | **The gateway** | It sees every request. The holder times only the lead |
| "Untried" for a new device | The proof that a spare gives an only connection | That one must beat a failure, or a writer whose cable to such a rack breaks is never replaced. So newness is a flag of its own |
| Who must have had a device | This writer | After a planned switch to a gateway that cannot reach it, the way back would wait for a dose |
| | Either gateway | A new rack that only the spare reads would cut a dose |
| | **Either, while it was the writer** | It is what control has had |
| How much of it | A yes or no | A rack with one wrong address would be "had" and "lost" at its first command. So the best proof is kept, for writes and for reads |
| The wait, with both doubts | 0.5 s | A rack that fails each gateway for 0.6 s in turn would cut every dose |
| | **1 s** | It still fits the 2 s of a gap |

## What it costs

- During a dose elsewhere, a rack that only the writer has lost waits 0.5 s longer. A dose on that rack then runs on for as long.
- One lost request of the spare's makes a switch for that device 0.5 s later, for 15 s. At first any failure did. An outside test then lost a rack to each gateway in turn, some seconds apart, and had gaps of 650 ms. A failure of over a second now counts for only 2 s, since no proof would have outlasted it.
- A new rack that only the spare reaches is not commanded until the running doses have ended.
