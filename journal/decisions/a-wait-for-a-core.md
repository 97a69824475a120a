# A wait for a core is neither a death nor a loss

This is the copies' side of [what breaks first](where-the-time-goes-now.md#what-breaks-first): when a small machine is lost, the other two are full, and the lease plane then asked for still more.

Figures are the simulator's, unless they are called real. It ran one line of four pairs, 40 times for each. Gaps are median / 90% / longest, in ms. With a *lag*, every thread wakes up to so many ms late.
With *stalls*, each drive thread stands still for a third of the time, in spells of that mean. Both begin with the fault.

## How we knew

The simulator gave a killed holder's pairs a gap of 100 ms, and sixty real lines 161. So we had a real holder write down every message. Its gateways were asking again every 3 ms, and none was at rest: **on a network that had lost nothing, they took it for lossy.**
One wait of 7 ms was enough, and counted for ten seconds. A single gateway's holder names the first of the sendings that it reads at once. A pair's kept only the newest, so the others seemed lost.
The simulator's threads had always been either prompt or slow for good, and its test of a crowded host allowed half as many messages again.

We then counted each kind of message after a machine's loss, and read the traces of the longest gaps.

## What each change gains by itself

| Change | Where it shows | Before | After |
|---|---|---|---|
| An answer names the first sending that it covers, for a pair's writer and its spare too (`first_sending.rs`) | Messages a second, with a lag of 10; of 25. At ease there are 338 | 390; 434 | 329; 332 |
| A report counts its rounds, so that a gateway that overslept does not make the copies repeat everything | Messages in the 1.5 s after a machine's loss, if a gateway was once 70 ms late | about 1,280 | about 540 |
| A gateway that is down is asked once a cycle, and is sent no state | Messages a second as a writer's machine dies: in the first 0.3 s; in the next 0.7 | 1,175; 702 | 725; 395 |
| An idle link is tried every 190 ms in place of 60, while no link loses | The same | 725; 395 | 723; 375 |
| A spare whose slow answer holds up a switch is asked again | A writer's machine dies: gap with a lag of 10 | 165 / 192 / 202 | 160 / 175 / 184 |
| | ...lost cycles with a lag of 40 | 216 | 179 |
| | ...longest gap with stalls of 25 | 679 | 442 |
| A holder that is called late holds its own vote back for 0.2 s (`reprieve.rs`) | Needless takeovers in 30 losses of a machine, with the holder stalled for 60 to 260 ms | at least 5 | 0 |
| A command is repeated from 2.5 cycles without one, in place of 4 | Congested, single gateways, 4 h: waits of over 0.4 s; of over 0.6 s; kB a second | 1,426; 43; 106 | 817; 29; 108 |

A writer's silence counts only after five of its spare's round trips, in case the network has slowed. But the spare was timed once, so one wait for a core kept a dead writer in office for up to 0.8 s. That fits the longest real gaps, which had no election in them.

The holder's vote matters only when the others are no majority, which is just the case after a machine's loss. It costs 0.2 s if such a holder is then really unheard by its gateways.

## What failed

- **Asking less often made some switches later.** A switch had no deadline of its own, and relied on the repeats to wake the holder. With a lag of 10 the lost cycles rose from 1 to 13. It has one now.
- **It also replaced a sound writer after a blackout of the whole network,** since the spare was heard before the writer was next asked. A writer is now asked at the old pace while its spare is called.
- **Longer permits on a crowded host.** A command that waits 20 ms is refused, and must be sent again. To allow twice the link's usual worst lateness saved 3 to 5% of the messages and almost no cycle, and would lengthen the gap where there is loss. It was dropped.
- **Pre-votes from half of the patience** would save two hops of a takeover. They would also be sent at every wait of 15 ms. That was not built.
- **Real runs of 15 lines on shared cores showed nothing.** Compilers ran beside them, and the same kill gave median gaps of 372 to 466 ms. In one run, of a build with a log of every message, a drive thread waited 100 ms between two sends, and a gap reached 2.06 s. Its gateways' logs were not kept.

## The copies' drive threads

They take 1.4 of the plant's 8.0 cores. On six real paired lines, in a `dev` build, the profile is flat:

| Control's step, and what it shows | Sending | Receiving | Sleeping | The elector's step | The pairs' | The rest |
|--:|--:|--:|--:|--:|--:|--:|
| 25% | 20% | 16% | 10% | 9% | 5% | 15% |

The first is the work itself, and the next three go by messages: a line's three threads sleep 93 times a second. The elector's and the pairs' steps together are 0.2 cores, so tuning them was left.
A third of a resting line's messages are pings and their answers. Fewer would name a blocked port later than the 2 s that is documented.

## The floors of the gaps

| Target of issue 71 | Floor | Why |
|---|---|---|
| A holder fails, paired or not: 105 to 110 / 150 to 165 | 100 / 135 | A holder that dies after the look, as 40% do, costs a patience of 30 ms after the scan. So of sixty lines the median is 103 or 133, by which side of the look most fall on. A second look would add 20 messages a second to every line, for 18% of failures |
| A writer fails: 140 / 200 | 134 | Nothing looks for a writer before its scan is due, and it then has 30 ms. Four real lines took 133 to 134. The 165 of the benchmark was of writers that had not yet given their holder 100 punctual answers, and so had 60 ms |
| A paired holder fails with a gateway: 400 | about 1,300 | The lease must be waited out. [A short one](a-short-lease-beside-the-holder.md) needs a renewal in every cycle, three times the signatures, and a pair's holder has a machine with no gateway instead |
| No lost cycle as a small machine is lost | not reached | A takeover is about nine hops in a row, and a switch five. With a lag of 10 ms their gaps are 174 and 160, and with 40 they are 345 and 294. So a drive thread must get a core within about 10 ms, and only fewer cores in the steady state can give it that |
