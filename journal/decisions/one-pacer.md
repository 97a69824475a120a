# One pacer, which measures the link

**The choice: measure whether the network is narrow, and stop guessing that from delay and loss.** One `Pacer` in each copy then holds the window for the log's requests, its entries and all pieces. The code is `wire/src/pacer`.

## The problem

On a link with a quarter to spare and 1.5 s of buffer, [10 storms of 1,200](pacing-the-log.md#deep-queues) stopped output for over 2 s. Ten recipes in a row cost a cycle in a fifth of runs.
And on a wide link that only jitters, 1 burst of writes in 100 failed, because the log took it for that narrow one.

Every sender already had a sparing way, and a guess of its own at when to use it: no report missed for 10 s, a hundred commands in a row, four losses in 10 s, half of eight answers over 6 ms.
We counted every datagram of the late storms by kind. A short cut or stall passed for loss, and an idle narrow link answers in 3 ms. So the guesses said "repeat at will" just when a fault ended. No kind had over a ninth of the bytes.

## What would be enough

Before building a measure, we told the nodes the truth by a switch. Each row is 1,200 storms (`--hazards OwnLink`). A count of late ones moves by about three by chance, so the last column says more.

| | Failed | Storms with a queue of 200 ms for over 1 s |
|---|--:|--:|
| Before | 8 | 89 |
| A pile of questions draws three answers, and heartbeats in doubt back off | 10 | 70 |
| That, and the log knows that the link is narrow | 6 | 48 |
| That, and only the leases know | 1 | 20 |
| Both know, and routine messages are halved while the leases need room | **0** | **11** |

Some of those failures were other bugs, which the new draws found. So the senders were good enough, and their knowledge was not.

## The measure

Only a narrow link takes longer over a long datagram than over a short one, every time. So each full heartbeat goes between two short ones. Three trials whose full answer comes 3 ms after the first, and just before the last, mean under about 6 Mbit/s.
Distance and a busy host delay all three alike. Jitter should pass one trial in twenty, by our estimate.

| | Failed | Long queues |
|---|--:|--:|
| Trials in their usual turns, every 3 s | 3 | 45 |
| Hurried at a start, but each new one voided the last | 2 | 74 |
| One at a time, and also when a quick network slows | 2 | 48 |
| Narrow is presumed until the trials end | 2 | 53 |
| The same, on a link that is always narrow (`--hazards SlowLink`) | **0** | **13** |

We long took the distance from the switch's figures for slowness. In fact `OwnLink` comes all at once, and again whenever another fault of the network heals. Of 18 queues, one began while the copies knew the link for narrow.
The presumption gained nothing, and on the lossy network it let 7 useless standbys of 48 be elected, so it was taken out. `SlowLink` was not run on the code before.

**Three trials were too few under lasting jitter,** which by that estimate passes them once in 8,000. With `STORY_DRAWS=6`, in one of 90 minutes on the busy network, a copy told the line that it was narrow.
The holder then left a lost command unrepeated, and was replaced for nothing. A link that has three times been found slow but wide must now pass five, which should be 400 times rarer. We did not measure that rate. A quick link that narrows still needs three.

## Each other change

| Change | Gain |
|---|---|
| On a narrow link the window shrinks from 25 ms of delay, and copies stagger their heartbeats | Ten recipes, 48 seeds: the longest gap's median from 193 ms to 175, and its worst from 205 to 198. Not measured apart |
| The log no longer guesses, and a missed cycle slows it only on a narrow link | 300 writes under 60 ms of jitter: p99 from 1,650 ms to 790, and no burst of 96 fails, where 2 of 192 did |
| The widest window is 120 datagrams, and not 60 | 800 writes at two copies over 100 ms: no run of 24 fails, where 13 of 48 did |
| One window in place of one for each peer and one for pieces | None: a recipe on the congested network takes 505 ms, and took 499 |

**Failed.** To shrink the window after eight slow answers, on any link, made the recipes' worst gap 217 ms. Hurried trials were half of a standing queue, until they waited for it to drain.

## What is not under it

- **States** go at once, since output waits for them. **Displays** keep their fixed budget, which a gateway cuts by its own commands' round trip.
- `points/src/congestion.rs` still decides when to refuse writes, and the leases still tell loss from a queue on a *wide* network.
- **A link that narrows all at once** can still [fill its queue](../bugs/a-burst-fills-a-deep-queue.md): the log repeats for 0.3 s before any answer has shown the change.
