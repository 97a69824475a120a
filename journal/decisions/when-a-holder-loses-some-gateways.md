# When a holder loses some of its gateways

*Partly replaced by [the table of links](one-table-of-links.md): how complaints are counted.*

## The problem

The second [thirty-minute drill](what-the-drills-found.md#thirty-minutes-on-sixty-lines) broke G4 twice in 1,539 checks. Both were on the congested network, and in both the holder was alive and had kept two of its four gateways.

| | The cut | A successor was | Output was back after |
|---|---|---|---|
| Line 44 | the holder from a peer and two gateways | fencing at 1,473 ms | 2,014 ms |
| Line 20 | the same, one way; 333 ms later one of those gateways was cut from everybody | fencing at about 1,850 ms | 2,177 ms |

All our tuning had been for a holder that fails outright. These are the two slow paths: *most* gateways do not complain, so a long hysteresis applies; and a gateway that cannot be fenced must be outwaited. Each fits into 2 s on a quiet network.
The logs also showed inputs 170 ms old where our model of that network gave 60. Under the drill's load the shared queue is full, which adds 50 ms each way, and the model had no queue.

## Options

We added that network to the stories as *saturated*, and both faults (`cargo test -p baton-sim survey_of_lost -- --ignored --nocapture`). It was far worse than two in 1,539 had suggested.
Each cell is 1,000 runs: the median and p99 in ms, and **how many took over 2 s**. Each row includes those above it.

| One gateway lost to the holder | Congested | Saturated | Congested, and another dies | Saturated, and another dies |
|---|---|---|---|---|
| As it was | 1,316; 1,679; **0** | 1,769; 2,112; **62** | 1,870; 2,359; **168** | 2,254; 2,703; **927** |
| Canvass during the hysteresis, and shorten it (`9f80fd6`) | 1,124; 1,449; **0** | 1,437; 1,812; **1** | 1,841; 2,222; **104** | 2,158; 2,511; **831** |
| Fence ahead of the promise's end (`0fc5b13`) | the same | the same | 1,676; 1,986; **8** | 1,903; 2,229; **222** |
| Count a promise from the stamp (`465c385`) | the same | the same | 1,566; 1,833; **1** | 1,764; 2,109; **31** |
| Repeat a first command every 25 ms: not kept at first | 1,119; 1,444; **0** | 1,430; 1,777; **0** | 1,562; 1,791; **0** | 1,754; 2,080; **21** |

**The hysteresis** was 800 ms of complaints, and only then did the canvass begin. A canvass changes nothing, so it now begins half way. The wait is 700 ms for one gateway and 350 for two, whose links seldom fail together.
With two lost on a quiet network, the median fell from 959 to 457 ms.

**The fence** waited until no promise stood for a gateway that was out of reach, because fencing stops the old holder at the gateways that it still serves. But the fence then needs four more hops. A voter now
says which promises will still stand four paces hence. That is advice: what a voter may *sign* is unchanged. The price is that those gateways go dark a little sooner.

**The promise** ran for a lease from the moment of signing, though the gateway counts from its stamp. A dying gateway's last stamp reaches the voters in the holder's next renewal, up to half a second later, and all that time was
added to the wait. But a voter hears the gateways itself. A stamp that it has heard was issued before it heard it, and one that reads a little later was issued at most that much later, with the drift margin on top. So the promise
counts from then, if that is sooner. This is a change to a safety rule. It applies only to stamps within two cycles of one heard, so that it leans on no clock for longer than a lease did before. It has a story with the worst
clocks, and an entry among the [removed rules](../../checks/sim/README.md#removed-rules). On a quiet network it also brings this case's worst from 1,790 ms to 1,506.

**Repeating the first command** gained almost nothing, and would send most when the network is worst. A later trial added a plain kill under `takeover = "wait"`, and limited the repeats to an epoch's first five cycles.
It also asked again for the last *two* requests until the first lease comes, since the older may lack only one vote. Both were kept (`6a8b89c`). Each cell is how many of 1,500 took over 2 s from the fault:

| | `wait`, congested | `wait`, saturated | A gateway dies, congested | A gateway dies, saturated |
|---|---|---|---|---|
| As above | 11 | 34 | 1 | 51 |
| Repeat the first commands | 1 | 21 | 1 | 23 |
| … and nudge the holder for twice as long: not kept | 4 | 27 | 1 | 44 |
| Ask for two requests, alone | 6 | 11 | 1 | 24 |
| **Both, with the repeats limited** | 3 | 5 | 1 | 21 |

A shorter lease would move the whole tail, by as much as it was shortened. We left it: every 80 ms taken off makes lapses about five times as common, reckoning from the bursts' mean length.

## A gateway that is deaf

Two breaches had led to a whole class, so we looked for more: 12,000 runs on the saturated network, with one to three random cuts and failures each, as the drill draws them. In 7,700 a majority could still drive, and 7 of those took over 2 s,
the worst 3,478 ms. Most had a gateway that every copy heard but that heard none of them. It complains for ever, and three things went wrong.

| | Change | Late, and the worst |
|---|---|---|
| A successor counted on fencing it, stopped the old holder at once, and then had to wait out a lease | Only a gateway that has answered the successor counts as fenceable | 6; 3,011 |
| The holder went on quoting its stamps, so the promises for it never ended | Once its window has closed, it is quoted only if it answers a probe | 6; 3,164 |
| With one gateway always complaining, a passing loss at another made any copy look better than the holder. The line changed hands every few seconds | While one gateway is lost, the others' complaints count only if they last, or if all complain | 4; 2,410 |

We had expected the second change to be enough, since it makes such takeovers cheap. But each is a moment at which another fault costs double. With the third, none of the slowest runs has a needless takeover in it.

A second reader then found that the promises still ended too late if the holder lost another gateway within about half a second: the deaf one's window was open for a further second, and it was quoted afresh all that time.
So a gateway that has had no command for five cycles is now quoted with its old stamp. With the second cut drawn from the 1.5 s after the first:

| Late takeovers | Quiet, of 96 | Congested, of 640 |
|---|---|---|
| Before | 23 | 191 |
| The old stamp, unless the gateway answers a probe | 0 | 11 |
| **The old stamp, with no probe** | 0 | 18 |

The form with probes failed `a_holder_that_loses_some_gateways_to_a_congested_network…` at 2,018 ms, and the test was left as it was. That run was the only late one of 2,000, so the test's margin on the saturated network is thin, whichever form is used.
A hysteresis of 600 ms would buy 100 ms there, but it raised needless takeovers from 20 to 73 in ten hours.

## Where tuning ran out

The third long drill broke G4 once, by 46 ms, in the very episode that had broken it on line 20. Its logs show the fence arriving at 1,582 ms: four paces allow for the hops, but not for losses on them. We put that episode on virtual time, 2,000 times.

| | Median; p99 | Over 2 s | Median gap at the gateways that the old holder still served | Lapses in 10 congested line-hours |
|---|---|---|---|---|
| Fence four paces ahead | 1,761; 2,075 | 47 | 612 | |
| **Seven** | 1,742; 1,996 | 18 | 842 | |
| Ten | 1,742; 2,016 | 22 | 946 | |
| Seven, and a lease of 1,400 ms | 1,643; 1,919 | 6 | 813 | 2 |
| Seven, and a lease of 1,300 ms | 1,548; 1,842 | 0 | 748 | 6 |

So when a gateway died during a takeover, on a congested network whose queue was full, up to 1 run in 100 still took over 2 s. The lease is 1,500 ms, three hops followed it, and a burst of loss could fall on any.
A lease of 1,300 ms keeps the promise here, and pays in lapses. We changed the protocol instead, so that the hops fall inside the wait: see [Votes ahead of the fence](votes-ahead-of-the-fence.md).
