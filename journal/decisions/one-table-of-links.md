# One table of links, and a claimant's time

## The problem

Two elections never ended.

- A standby 370 ms from the other copies became the only one to reach one gateway. A voter gave a claimant a cycle and three response timeouts, and those were timed to the *gateways*: 148 ms. The old holder outbid it
  before its votes came, it claimed again, and the other gateway got no command for the 11 s that we watched.
- A line with a cycle of 10 ms gave up each vote after eight cycles, so over a round trip of 80 ms a dead holder was never replaced.

Both came from one habit. Each wait had its own clock, and several measured the wrong thing. The lease plane had two estimates of the round trip, three tallies of complaints, and with the point plane four pingers.
[Pruning had not helped](weighing-failure-detection.md).

## The choice

- **`wire::LinkTable`** holds what a socket knows of each peer. Every answer names the sending that it answers: a command, a vote, an echo and a heartbeat. Gateways, copies, the log and `status` all read it.
- **The holder's lateness is a sum** over its gateways of the complaints that a copy has received, each worth a timeout at most. No gateway may add more than its share of a majority, so one bad link decides nothing.
- **A claim says how long its voters take,** by the table. Its time is a cycle and three of those, and doubles with each claim outbid. Whatever gives a takeover up is now in milliseconds, and not in cycles.
- **One heartbeat** replaces the four pingers. It is of full size every 3 s.
- **`Elector` is roles that own their data** (`role.rs`, `office.rs`): 24 fields from 36, and asserted transitions. That came first, and changed no story.

## What it gives

`survey_of_detection`, 2,000 seeds a row, on four gateways and three to five copies. A gap runs from the last command before the fault, in ms.

| Failure, network | Before: median / p99 / over 2 s | After |
|---|---|---|
| Kill, healthy, in a gateway's first minute | 164 / 165 / 0 | the same |
| Kill, healthy, later | the same | **120 / 121** / 0 |
| Kill, busy | 301 / 423 / 0 | 268 / 327 / 0 |
| Kill, 10% loss | 300 / 501 / 0 | **199 / 303** / 0 |
| Kill, congested links | 785 / 1,186 / 0 | 730 / 1,140 / 0 |
| Kill, congested with the shared queue | 794 / 1,215 / 0 | 735 / 1,115 / 0 |
| Kill, that queue always full | 1,219 / 1,692 / 1 | 1,205 / 1,661 / 0 |
| Kill, congested, `takeover = "wait"` | 1,323 / 1,547 / 0 | 1,314 / 1,584 / 0 |
| Cut from its peers, congested | 442 / 823 / 0 | 401 / 726 / 0 |
| Cut from one or two gateways, congested | 1,019 / 1,362 / 0 | 1,004 / 1,355 / 0 |
| The same beside a deaf gateway, queue full | 1,359 / 1,751 / 0 | 1,358 / 1,755 / 1 |
| The same, and then a gateway dies, queue full | 1,894 / 2,263 / 495 | 1,901 / 2,255 / 532 |

The last row is two faults, and its gap counts from before the first. We did not measure whether its 37 more are chance; the spread of such a count is about 20.

| No fault, for 5.6 line-hours | Needless takeovers, before and after | Lease datagrams a second |
|---|---|---|
| Healthy | 0, 0 | 283, 319 |
| Busy | 0, 1 | 308, 346 |
| 10% loss | 0, 0 | 424, 515 |
| Congested links | 0, 1 | 379, 432 |
| With the shared queue | 2, 1 | 379, 432 |
| That queue always full | 5, 5 (and 7, 2 lapses) | 519, 546 |
| 2,000 onsets of congestion; on two gateways; with `wait` | 17, 13; 35, 16; 0, 2 | |

**It costs datagrams.** Of the healthy 36 more, 9 are heartbeats between the holder and its standbys. The rest come with the full ones, which the simulator did not send before.
With the point plane's, full heartbeats should take about 50 kB/s on a line of three copies, where they took 10. That is arithmetic, and was not measured.

On real processes, on 32 cores with a load of about 120, six kills after five minutes gave gaps of 122 to 139 ms. Those six lines had no needless takeover before that.
The distant standby's other gateway now waits 0.4 s, and the fast line is back in 545 ms. 6,000 new random seeds all passed.

**The aims of 105 ms when healthy and 400 when congested are missed.** A congested takeover still spends about 200 ms in noticing, and then round trips that each must get through a burst of loss.

## Each change by itself

These had 300 or 400 seeds a row.

| Change | Gain |
|---|---|
| The claimant's time, and giving up in milliseconds | Both endless elections end. No other row was measured |
| The sum, with named sendings and ten repeats on a lossy link; suspect at half | Medians: busy 262, lossy 199, congested 716, queue full 1,124. But **41 needless takeovers** in 1.1 line-hours with the queue full, and 794 datagrams a second |
| Suspect at two thirds, and the present round trip added to the patience | None needless, and 518 datagrams. That queue's median went to 1,240, so the addition was cut by a third |
| A timeout that falls to 5 ms once a minute has shown it safe | Healthy, 164 to 120 |
| A starting copy asks back at once when it is asked; the unheard have no turn | One lossy return of a majority that took 2.06 s is in time. Not measured apart |
| A copy tells a waiting claimant that its tenure has changed | One hop when several copies start together |

## What failed, and wrong guesses

- **A patience learned for the sum itself,** as three times its third longest, was the plan, and is not what was built. On paper a deaf gateway ratchets it to its ceiling, and on the busy network it is longer than the old rule.
  So each gateway learns only its holder's scheduler, and the ceiling follows the timeout.
- **An early pre-vote is not free.** Under the old rule the pre-vote's own round trips were a hidden part of the patience. Begun at half, they were over before the proof, and the line moved forty times as often.
- **A quick detector from the start.** We read the old release's logs on five real lines at a load of 65. For four minutes no holder was 10 ms late. In the next three, six waits were between 23 and 52 ms, and even the old detector
  moved those lines twelve times. So lateness has a heavy tail that a minute does not show. The short timeout waits for that minute, and a machine like that one will see more needless takeovers than before. Each costs less than the stall itself.
  Sixty loaded lines have not been measured.
- **Full heartbeats fell into step** after an outage, and their burst queued for 130 ms on a narrow link. Each link now keeps its own turn. On slow links they also cost a cycle, so they are rarer there, and a wrong MTU then takes up to 18 s to show.
- **Heartbeats every 300 ms** would have doubled the idle traffic, and 600 keeps the promise of 2 s.
- **One lost gateway still takes 700 ms.** A restarted gateway complains until a lease covers it, so a shorter time would need a second rule to excuse that.

## Still to do

`copy/detector.rs` notes loss by gaps in reports, beside the table. A candidate's long probes (`copy/links.rs`) and its turns are as they were. `copy/pacing.rs` is the lease's own rule for a queue.

Seeds 73 and 1834 of the fixed set each failed on the way, and pass or fail by their draws. In both a copy with a slow clock completes a majority on the congested network, which is [still open](../bugs/waiting-gateways-are-driven-late.md).
The notice of a new tenure came from 73. Nothing was mended for 1834, which waits for the point plane.
