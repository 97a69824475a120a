# Revoking a lease instead of outliving it

*Partly replaced by [the table of links](one-table-of-links.md): how a failure is noticed.*

## The problem

With `takeover = "wait"`, a successor lets the old lease's promises expire. At the baseline that gave
a median gap of 1,402 ms on 60 lines: inside the 2 s promise, and 13 cycles lost. Nearly all of it is
the wait. There are two ways to be rid of it.

- **A short lease.** No new protocol, but the lease must also outlast the network's bad moments.
- **A fence.** Each gateway closes the old window on being shown a majority's claim, and says so. A
  promise is void once the gateway that it was made for, in the same life, shows a higher fence.

We wrote the second half of that rule together with the first, since it is four lines in
`Promises::forbid`, and left it switched off until the model check, the simulator and the table of
removed rules covered it. The safety is the easy part. The rest of this entry is about *noticing*.

## Noticing, without being fooled

A takeover by fence costs nothing on a healthy network, so detection can be quick. But the same
configuration must sit through a 200 ms blackout of the whole network every minute, and through 10% loss.

| Idea | Why not, or why |
|---|---|
| Copies time the holder's heartbeats | Needs a heartbeat every 15 ms, at 50 µs a wake-up. Misses a holder that has lost only its gateways. After a blackout, everyone accuses everyone |
| A gateway reports *how long* its command is overdue | After a blackout every gateway reports 200 ms at once |
| The holder may veto a canvass | The candidate must wait for the veto, which is the same time-out again |
| **Copies count the complaints that they *receive*, from most gateways** | After a blackout the holder hears the first complaint too, and answers it. A deaf copy hears none. One bad link convinces nobody |

Complaints come one *pace* apart. The pace is the gateway's measured response time plus two mean
deviations, between 16 and 100 ms, so nothing is configured for a network.

A holder cut from its peers alone still answers every scan. There the gateway complains that the
*lease* is running low, and the line moves before it lapses, with no gap at all.

## Where the milliseconds go

On a healthy network the gap is 167 ms: 100 for the cycle itself, 64 for four complaints, and about 3
for the round trips (then four, [now three](votes-ahead-of-the-fence.md)), the signatures and the first cycle's computing. The 64 ms outwaits a holder's
scheduler, not the network. An idle thread on the test machine was woken up to 35 ms late while
60 nodes were being restarted, so we left it.

**The 268 ms samples.** About one failure in a hundred lost a cycle, and always by exactly 100 ms more. The
holder had died *between* answering one gateway and the next. One gateway complained at once, but
"most gateways" agreed only a cycle later. We first thought of letting one gateway suffice on a quiet
network, and dropped it: a link that loses packets without delaying them looks quiet, and would move the line
all day. Now a gateway that is surprised by a late command tells its siblings (`Doubt`), and they ask
the holder again too. The evidence is as strong as before, and a cycle earlier.

## Bad networks

Real runs take minutes for a hundred failures, so we put the same three networks on virtual time
(`cargo test -p baton-sim survey -- --ignored --nocapture`), without their shared queue. Before any change it gave
medians of 362 and 1,066 ms, where nine real lines gave 375 and 1,162 over all kinds of failure. Each row is 4,000 kills, and 10
line-hours without a fault, and includes the rows above.

| Change | Busy: p50 / p99 / worst | Congested: p50 / p99 / worst | Congested, no fault: lapses, needless elections |
|---|---|---|---|
| As first written | 362 / 476 / 551 | 1,066 / 1,546 / 2,091 | 61, 6 |
| The holder keeps sending its newest lease to a gateway that it no longer hears | the same | 1,061 / 1,526 / 1,897 | 18, 1 |
| ...and renews at once on hearing it again | not noted | not noted | 9, 0 |
| After two failed tries, a gateway asks every 33 ms, without counting it as a complaint | 362 / 475 / 551 | 1,053 / 1,485 / 2,231 | 2, 0 |
| Canvass one complaint early; three complaints suffice when four gateways bear witness | 300 / 420 / 479 | 843 / 1,273 / 1,705 | 0, 0 |
| Retry a takeover's questions at a third of the pace; `Doubt` on noisy networks too | 294 / 349 / 414 | 801 / 1,201 / 1,646 | 0, 0 |

**Our wrong guess was about lapses.** We had reckoned only with renewals between copies, which retry every
50 ms and practically never fail. But the gateway times the lease, so a fresh stamp must get *from* it and
the certificate *to* it, and both rode on one exchange a cycle. Seven bad cycles on one link were enough.
Zero in ten line-hours is not never: the row before had two with the same renewal rules.

What virtual time could not show was the shared queue. See
[sharing a congested network](sharing-a-congested-network.md).

## Three doubts about congestion

Short real runs left three questions, each resting on one or three events. Virtual time gives enough of them
(`cargo test -p baton-sim survey_without_faults -- --ignored --nocapture`).

**Does fencing lengthen the gaps when nothing fails?** In three real runs of 10 s its longest gap had been 40 to 142 ms worse than with waiting. It does not. Over 600 minutes each, a minute's longest
gap had a median of 531 ms with the fence and 532 without, and a p99 of 743 and 764. Those gaps are single bursts of loss on one link, which no design of takeover touches.

**Where do needless takeovers come from?** Steady congestion causes 0.14 to 0.3 in a line-hour. Its *onset* is far worse: 1.5% of lines changed hands in the first 1.3 s, while the
gateways still expected answers at a quiet network's pace. On 60 lines that is about one for each onset, which is what we had seen.

| 4,000 onsets; 1,500 kills on each network | Needless takeovers | Busy: p50 / p99 | Congested: p50 / p99 |
|---|---|---|---|
| Each command moves the pace by an eighth | 61 | 295 / 348 | 805 / 1,217 |
| A candidate waits longer if its canvass was slower than the pace (`b3fa092`) | 44 | 295 / 348 | 807 / 1,221 |
| **The second late command in a row moves it by a third** | 28 | 295 / 351 | 805 / 1,230 |
| Both | 21 | 295 / 351 | 807 / 1,230 |

We expected more of the canvass, since it measures the network just when it matters. It added state to the campaign for little, and went again.

**Why does a lease still lapse?** Five did in 50 congested line-hours, so the earlier zero was luck. A lease is good for 1,227 ms from its stamp, but on that network it can be some 550 ms old
before the next one reaches the gateway, and among millions of bursts a few outlast the rest. The holder now renews twice as often while the pace is over half a cycle. The same 50 line-hours then had **no lapse**,
and 9 needless takeovers against 7. A healthy or busy network sees no change. That zero was luck too: a later 100 line-hours had three lapses.

## Not built

- **Moving outputs at a fixed point of the cycle,** say 70 ms after the scan. A takeover would then fit inside
  the slack and score exactly 100 ms. But the plant would be no better controlled: the same 67 ms would be
  added to every loop's dead time, always, to hide it once.
- **Voters answering gateways directly,** for five one-way hops instead of seven. Worth about 20 ms when busy, for
  a second path through the code that must never be wrong.
- **Driving the gateways that did answer the fence** while a dead one's lease runs out. It would cut the 1.5 s that follows the
  loss of a holder and a gateway together, but a gateway that seems dead may still be obeying the old
  holder, and then two copies would drive one line.

The three designs are measured against each other, and against etcd, in
[the gap, measured](the-gap-measured.md).
