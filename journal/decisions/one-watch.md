# One watch, and a line at rest

Pairs of figures are median / p99, in ms. Unless they are called real, they are the simulator's, from `gap_parts` with 120 failures, so a p99 is the worst but one.

## The problems

1. **Sixty lines that were each made by `baton init` scanned in one instant,** since the phase came from the name. Their gap was 176 ms, against 103.
2. **A wait for a core passed for a death.** A gateway's patience with a quiet network stopped at 64 ms, and an answer that came too late was never measured, because the holder had been replaced by then. On crowded machines each line changed holder every 2 s, and the takeovers made the others later still.
3. **Loss turned off the look before the scan,** and a question that was never sent counted as lost. A dozen timers decided between them when to ask, nudge, doubt and complain.
4. **A paired line sent 452 periodic messages a second** beside its 80 scans and commands: 200 beacons, 113 pings and pongs, 47 receipts, 40 heartbeats, 32 statements and 20 for the look.

## What was built

**The phase comes from the line's identity.** A trial on 18 real lines had given 117 / 164 for 176 / 227. A line's gateways keep one instant, so that the holder can share wake-ups.

**One watch** (`lease/src/gateway/{watch,patience,looking}.rs`) replaces `pulse.rs`, `lookout.rs`, the nudges and `holders_patience`. A complaint now says how long its gateway has waited and how long it would, and the copies only add up the shares.
An earlier prototype had kept the old timeouts beside the new rule. Here the one rule also covers a failing lease and a holder that has stopped computing: in the first no answer counts, and in the second an answer to a look does not.

| Network | Gap before | After | Cycles lost with no fault |
|---|---|---|---|
| Healthy | 100 / 113 | 100 / 131 | 0, 0 |
| Lossy | 143 / 165 | 112 / 160 | 0, 0 |
| Busy | 271 / 338 | 238 / 371 | 0, 0 |
| Congested | 676 / 1,030 | 578 / 990 | 463, 321 |

The healthy p99 is the price of a least patience of 30 ms for 12. The busy one, which is of 360 failures, was not traced. Its takeovers end sooner at p99 too, so it may be that network's blackout.
On the congested network the lease plane sends 931 datagrams a second for 455. Where every line fails at once and has only its own share of the queue, the gap is unchanged: 793 / 1,229 against 798 / 1,172.

**Loss and crowding get opposite remedies.** Both make answers late, and the gateway tells them apart by whether a later sending was answered before an earlier one.
With loss it asks six times in a patience, and the slowest answers do not count, since each question is delayed by itself. With none it asks three times, and the slowest answers set its patience, up to 500 ms.
With every thread of a paired line up to 80 ms late, twelve runs of 38 s had no election and no switch. At 40 ms the line sent about as much as at ease. No crowded real machine was measured: six paired lines on one core of a busy computer did not start, before or after.

**A line at rest** (`gateway/rest.rs`, `copy/relay.rs`). Each report says for how long it may be the last, so a copy needs no guess at what a silence means.

| Messages a second, four pairs | Before | After |
|---|--:|--:|
| Writers' beacons to standbys, and then the holder's relay | 80 | 20 |
| Spares' beacons | 120 | 14 |
| Heartbeats to spares | 40 | 14 |
| Receipts | 47 | 45 |
| Statements | 32 | 6 |
| The look | 20 | 20 |
| Pings and their answers, which now carry the reports | 113 | 113 |

## What was weighed, and what went wrong

- **No receipts.** They are the largest part that is left, and cost a gateway its third wake-up. But without one, a writer that dies between its scan and its write is missed for a whole cycle. That is 1 to 2% of deaths, so most losses of a machine would cost some line a cycle. They stay.
- **Beacons at a fixed slower pace.** A standby pings each gateway anyway, so the answer is a beacon for nothing. It also needs no second rule for a standby that is not heard, or has restarted: that gets its beacons again.
- **A wrong guess: that a standby needs reports only for a takeover.** It also dates orders by them. With stamps of 600 ms, a motor that was restarted just after its trip stayed off, because the order seemed older than the trip. Ending the rest at each such event would have needed a list of all that control compares with an order. So the holder relays the stamps, in one message for each standby.
- **A wrong guess: that an answer to a look should always excuse a late command.** A holder that falls silent on purpose was then replaced two patiences later. It now excuses one only where datagrams are lost.
- **The first try came after a sixth of the patience.** On a host with 10 ms of lag that was before the usual answer, and drew 100 more messages a second. It now waits for that.
- **A last holder lost its head start** if the gateway that had the state left the copies' reach only after their turns had begun. A story had passed by the phase of a renewal, with four draws of six. The head start now counts from that moment.
- **Two mean round trips of patience** moved a congested line 10 to 18 times in five hours, against the five that are allowed. Where there is loss it is now two and a half.
- **Letting a complaint lapse unless it is repeated** did not help with that, and made takeovers late: on a congested network the suspicion flickered, and each time the campaign began again.
- **Ending the rest on a narrow link, and a look with every try,** made 9 storms of 420 late where a link narrows to a quarter above the line's need. Without both, 3 were.

## Not built

A second path for a late scan, by way of a standby, and a standby that claims with no pre-vote. Together they took a prototype's congested gap to 462 / 698, and its lost cycles to 4%.
The second is safe from needless takeovers only with the first, and the first needs a standby to pass on what it cannot forge: a signature by the sender's `Notary` would do. It also made the gap longer where all lines share a full queue, unless displays gave way.
