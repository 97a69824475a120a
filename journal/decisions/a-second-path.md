# A second path for a late scan

**None of this is in the product.** It gains, but [three stories fail](#why-it-stays-out). [The patch](a-second-path.patch) is against 739cbddb, and the files that are named here are in it.

Pairs of figures are median / p99, in ms. *Real* ones are of six lines on six cores of a busy machine, one run each. *Simulated* ones are from `gap_parts`, with 180 failures: a median is good to about 20 ms, and a p99 to 100.

## The problem

After [one watch](one-watch.md), the simulator gave the congested network a gap of 578 / 990. Sixty real lines had 731 / 1,081, lost 9% of their cycles with no fault, and their input age had risen from 53 / 176 to 95 / 236.

**The lines had filled their own queue.** That network carries a quarter more than the healthy plant sends. A line at rest now sends far less, so the cap fell. But loss ends the rest and draws looks and complaints: sixty lines went from 855 datagrams a second each to 1,547.
Six real lines used 97% of the cap, where earlier trials had used 77%. So the queue stood, and each round trip took 20 to 40 ms more. Patience is counted in round trips, and a takeover is made of them.

**The simulator could not see that,** since its other 59 lines stayed calm. The patch's `gap_parts congested-alike` has them send what the simulated one does. It shows the same, though less: a gap of 633 for 588, and an input age of 61 / 201 for 54 / 152. Its line has no clients.

## What was tried

**A late scan also goes by way of a standby, and its command returns both ways** (`line/src/detour.rs`). A burst of loss lasts 50 ms on average, so a repeat on the same link often dies with the first.

- It is sealed for its receiver under their own session (`wire/src/detour.rs`). The standby can lose it or delay it, as a network can. It cannot read, alter or repeat it. A signature would have cost far more, and shown it the readings.
- The standby is the last copy but the holder that the gateway has heard. That needs no table, and passes over a dead one.
- It is used only where datagrams are lost, a round trip takes over 30 ms, and the network is not narrow. A healthy or merely lossy network sends nothing more.
- It ends after 250 ms with no direct scan or command. Actions and states take only the direct link, so a cut must still move the line.

**Displays fall to a third of their rate while a short queue stands** (`lease/src/gateway/short_queue.rs`). That is the price: on such a network they were already many seconds old, and would be older. By how much was not measured.

| Real, no fault | Of the cap, % | Lost cycles, % | Input age | A saved write |
|---|--:|--:|---|---|
| Before | 97 | 8.8 | 76 / 207 | 275 / 833 |
| Displays always yield, alone | 77 | 8.4 | 60 / 165 | 214 / 552 |
| With detours of repeats | 88 | 5.4 | 62 / 171 | 219 / 587 |
| As built, with the seconds in which it finds the queue | 89 | 5.8 | 66 / 192 | 236 / 648 |

| Real, 30 power cuts | Gap | Input age meanwhile | Lost cycles with no fault, % | Input age then |
|---|---|---|--:|---|
| Before | 682 / 1,060 | 103 / 245 | 9.7 | 68 / 174 |
| As built | 603 / 890 | 79 / 233 | 5.2 | 67 / 158 |

Every real run had a clean audit, and no needless takeover.

| Simulated, the other lines calm | Gap | Lost cycles, % | Input age | Leases, kB/s |
|---|---|--:|---|--:|
| Before | 588 / 1,005 | 8.0 | 54 / 152 | 152 |
| Repeats go round | 547 / 834 | 4.7 | 55 / 157 | 210 |
| **And a scan that follows a late one** (360 failures) | **537 / 917** | **4.4** | 54 / 149 | 224 |
| Repeats go round, and a candidate trusts its heartbeats | 489 / 751 | 4.6 | 55 / 157 | 209 |
| ...and claims with no pre-vote | 440 / 721 | 4.6 | 55 / 157 | 209 |
| ...and every scan goes round | 443 / 676 | 2.5 | 47 / 137 | 275 |

In all but the first row the displays always yielded. No run had a needless takeover, but each had at most six line-minutes without a fault. The suite's five hours of congestion pass with the patch.

## Why it stays out

The release's last change of the wire was due before these were mended, and no fresh seeds were run.

| Story | What happens | Known of the cause |
|---|---|---|
| `in_a_tenfold_flood_no_sensor_is_older_than_a_lap…` | Sensors are 12.8 s old, for a limit of 6.5 | Probably jitter passed for a queue, which is then remembered for a minute. By calculation that story has about one chance in five of it |
| `a_pair_goes_on_exactly_after_the_standbys_were_parted…` | One approximate start, in seed 158 of 300 | Not traced |
| `a_candidate_whose_link_has_only_just_failed…`, which is new | A gateway is dark for 2.02 s, in seed 228 of 240 | Not traced. On a slightly earlier commit it passed with detours and without |

The last two may be rare faults of the product that other draws have brought out, since neither was run over more seeds without the patch. Find that out first.
Then give the displays a surer sign of a queue than chance allows, or make the room by sending fewer looks and complaints. Detours need about 60 kB/s, and the real cap has none to spare.

## What failed on the way

- **A standby that is ready breaks G4** ([its patch](a-ready-standby.patch)). Its candidate waited for one long echo, and let recent heartbeats speak for its other links. If one of those had just gone deaf, it won the line and could not drive that gateway, which was then dark for up to 2.19 s.
  Without it, all 240 such runs were within 2 s on that commit. Skipping the pre-vote as well trusts more still, so it was not tried on a saturated disk.
- **A wrong guess: that displays may yield wherever detours are taken.** Eleven stories of displays and catching up failed, on networks that are slow and lossy and have no queue.
  The next try took twenty commands in a row that were over 20 ms old for a queue. Nine still failed, on heavy jitter and on long ways. It now takes 70 answers of 30 to 200 ms, and looks count too. A lossy link whose *distance* is in that range is still taken for a queue.
- **A wrong guess: that a detour can only help.** It bridged 400 ms at first, on any slow network. Where the holder lost two gateways on a saturated one, a gateway was dark for 2.04 and 2.13 s. The likely cause is that one gateway was still served, and renewed, while the other was not. Now nothing goes round once four commands in a row have missed their cycle.

| Simulated: the holder is cut from one or two gateways, median / p99 / worst | No detours | As built |
|---|---|---|
| Congested | 859 / 1,204 / 1,258 | 933 / 1,172 / 1,289 |
| ...and another gateway dies | 1,504 / 1,646 / 1,735 | 1,396 / 1,578 / 1,676 |
| Saturated | 1,330 / 1,787 / 2,056 | 1,310 / 1,720 / 1,768 |

So one figure is worse: the first row's median, by 74 ms.

## What stays missed

The target was 450 / 750, and 4%. The product stays at 731 / 1,081 and 9%, and the patch would miss it too. A model with nodes that take no time puts the floor at 511 / 858 for today's three round trips with no second path, and at 367 / 573 with a second path and a lease that is signed beforehand.

Of the simulated 537, about 225 pass before the gateways have waited their patience, 95 in proving the candidate's links, 145 from the claim to the last gateway's command, and 70 lie before the fault, since the last command.
Only the proof can go without a new meaning for a vote, and G4 needs it. Two changes of figures were tried, and left out because there was no time to count their needless takeovers:

| Simulated | Gap | Costs |
|---|---|---|
| Pre-votes and probes from 35% of the patience, for 60% | 510 / 868 | 9 kB/s |
| A patience of two round trips, for two and a half, with the ready standby | 453 / 913, for 489 / 751 | a quarter more datagrams |

Sending every scan round meets the 4%, but takes 50 kB/s more, which is all the room that is left under the real cap.
