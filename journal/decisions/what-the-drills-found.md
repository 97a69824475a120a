# What the drills found

The first run of the 33 drills with real processes failed five. Three were faults of the system and two of the drill. The runs at
60 lines found two more things, both outside the nodes. The machine was shared throughout, so timings are rough.

## In the system
**Congestion collapse, caused by the point plane.** `congested-network` on one line gave 8 needless takeovers in 50 s and gaps of
up to 4.6 s. On nine lines, gaps reached 7.7 s. It looked like a jumpy failure detector, since every takeover was for
`gateways_lost`. But 34% of all datagrams were being dropped at the shared queue, on top of the links' own loss. Counting bytes
in the relay showed whose they were:

| kB a second, one line | Healthy | Congested |
|---|---|---|
| points, gateways to copies | 104 | 332 |
| points, between copies | 60 | 231 |
| the whole lease plane | 53 | 76 |
| all, against a cap of 285 | 228 | 654 |

The planes share no socket, thread or lock, but they do share the wire, and one plane's repeats starved the other's renewals. The
point plane now resends only what was lost. With that, the same drill dropped 6% at the queue and had no needless takeover.

**Reseeding never finished.** In `reseed`, the wiped copies' points caught up from the survivor, but each copy's lease side waited
for the other to say what the newest epoch was. The line died with its token. Each plane had been tested alone, and only one had heard
of reseeding.

**A holder that lost one gateway was waited out.** With `takeover = "wait"`, `lost-gateways` left that gateway dark for 2,510 ms: 800 ms
to be sure of the loss, and then a whole lease. A holder that is alive is now fenced at once in both modes.

## In the drill
**The wrong datagram was held.** `stalled-holder` demands that a gateway rejects the woken holder's command, and on one line none did.
The history showed a dose begun at that very moment: we had caught the holder asking after the dose, and not with a command. Commands
are now told by their size. The expectation is unchanged.

**A line was called whole in mid-election.** In `clocks` the audit said that G4 had not been exercised. A copy had begun an election
100 ms after a cut was healed, so the next fault hit a copy that was no longer the holder. A line now counts as whole only after one
holder has had it for a usable lease. That late election is needless, and still happens: when a gateway that only an ex-holder could reach
comes back, the ex-holder may take the line again before it hears that the gateway is served.

**The drill's own fork stopped its network.** At 60 lines, `congested-network` had gaps of up to 5.1 s on nearly every line, just as the
dead holders restarted. Our first guess was 60 catch-ups under the cap. But the plant accepted *no* command for 2 s, and congestion is
never that thorough. The supervisor forked to start each node, about 28 ms a time, and a fork stalls the process's other threads,
the relay's among them. Nodes are now spawned without a fork, and ask for their own death signal. The longest gap fell to 1,145 ms.

**A crowded machine fails a drill.** With no core idle and a load of 200, `catch-up` on 60 lines found most restarted copies "stuck", though
their own logs showed them serving after 3 s. With its share of the cores, it passed. The verdict now says when the machine had no core to spare.

## Can the drills fail?
Each rule was removed from a private build, and the scenario meant for it was run on one line.

| Rule removed | Scenario | Broken | Caught at first? |
|---|---|---|---|
| the gateway's deadline | `no-majority`, `frozen-holder` | G2, G3 | yes |
| sync before acknowledgement | `stalled-disks`, `full-disk` | G5, G6, G7 | yes |
| the Serving gate | `catch-up` | G5, G6 | yes, once both gates were removed: the daemon has one of its own |
| the epoch check | `brief-stall` | G1, G2, windows | **no** |
| the drift margin | `clocks` | G2 | **no** |
| action ids | `actions` | G8 | **no** |

Three of six went unnoticed, each because another rule stood behind it.

- After a stall of 3 s the lease has run out on the gateway's clock, so the epoch check is never the one that decides. It decides
  alone only after a stall of some 300 ms that a successor has fenced: hence `brief-stall`.
- Without the margin, two holders overlap only if the successor is already waiting when the voters forget. A holder cut from its peers
  alone keeps the gateways content until too late for that. `clocks` now also cuts it from all gateways but one.
- A repeated dose found its actuator still busy with the first, and any copy's knowledge of the outcome ended the asking. `actions` now
  mutes the gateways, and half the doses are shorter than a retry.

## Random drills
Seven runs, 2.2 line-hours in all, broke no promise and left no line stuck.

| Seed | Lines | Seconds | Network | Plant | Changes of holder |
|---|---|---|---|---|---|
| 1 | 10 | 150 | healthy | | 125 |
| 2 | 3 | 200 | busy | `wait` | 39 |
| 3 | 3 | 200 | busy | two gateways, catch-up at 18,000 points a second | 39 |
| 4 | 2 | 200 | healthy | one gateway | 33 |
| 5 | 2 | 200 | healthy | `strict` | 34 |
| 6 | 10 | 240 | varying | | 169 |
| 7 | 10 | 200 | varying | 15 tokens | 155 |

Tokens were added to the episodes before the last run, so the first six seeds now draw other faults. Random episodes try G4 less
than one might think: it was judged 31 times in that last run, because a second fault or a lost majority voids it. The named scenarios and the
benchmarks are its better test.

## Thirty minutes on sixty lines

### The first run: failed

`baton drill random --lines 60 --copies mixed --duration 30m --seed 2027`, at 3a7c718, applied about 40,000 faults, with 6,119 changes of holder and
3.3 million commands. G1 to G3, G5 to G8 and the windows held, with nothing excused. **G4 was broken in 398 of 1,600 checks.** Twice the whole plant
went dark at once, for about 16 s and about 85 s, and then recovered by itself.

Other work was running on the same machine. In the first outage a bad network was being played through the relay, and the age of accepted inputs climbed from 60 ms
past 500 within a second, on both lines that we looked at: a queue was growing. The second coincided with another 60-line plant, at a load average over 120, and
ended with it. So we think that the relay was starved, and became a network with a deep queue and too little capacity. We have not proved that, nor that all
398 breaches lie inside those two outages.

It would be easy to stop there, but a 16 s outage wants something to keep it going. On virtual time we gave one line of five copies a second of delay. With no
holder, every copy canvassed every 50 ms, and the lease plane sent **18,040 messages in 10 s against 2,704 in health**: whatever swamps a network,
the stopped lines would keep it swamped. A canvass is now repeated less often the longer the line has needed a holder, down to every 400 ms, which gives 4,040
(`a_line_that_a_swamped_network_has_stopped_does_not_keep_it_swamped`). The point plane had [the same fault](behind-a-deep-queue.md).

### The second run: failed

The same command at `9bf1fc4`, with 26 cores to itself, applied 49,492 faults, with 7,694 changes of holder. At every sighting at least 41 of the 60 lines were driven, so the plant-wide outages were gone.
**G4 was broken in 2 of 1,539 checks**, by 14 and 177 ms. Both were real, and led to [three changes](when-a-holder-loses-some-gateways.md).

Nor had the first failure been only the machine's fault. To test our account of it we built its conditions on purpose: the `deep-queue` scenario puts the plant behind a queue 1.5 s deep, with a quarter more capacity than it needs in health, and stalls
every copy for 3 s. **Twenty seconds later no line had come back.** The plant's own attempts to recover kept the queue full, and so kept every lease too late to use. Any switch with deep buffers could have done the same. [Behind a deep queue](behind-a-deep-queue.md) tells how that was mended.

### The third run: failed

At `bbd53f9`, the same seed applied 49,214 faults, with 7,639 changes of holder. No line was stuck, and every promise but one held. **G4 was broken in 1 of 1,519 checks**, by 46 ms: on a congested network, a holder lost a peer and two gateways,
and one of those gateways was then cut off altogether. [Tuning](when-a-holder-loses-some-gateways.md#where-tuning-ran-out) made that episode late in 0.9% of tries instead of 2.4%. A pass would then have been luck, so we did not run the drill again until [a change of protocol](votes-ahead-of-the-fence.md) had made it 0.02%.

### The fourth run: passed

At `561cb61`, the same seed applied 49,236 faults, with 7,644 changes of holder and 3.4 million commands. Every promise held with nothing excused, G4 in all of its 1,525 checks, and no line was stuck. G6 was by then
[a stricter check](a-survivor-that-restarts.md).

### The fifth run, with a new seed: failed

At `8d55836`, seed 2028 **broke G4 in 117 of 1,596 checks**, and one token expired before it took effect. Every other promise held. The breaches that we read lie in one outage of about 8 s, across the plant, twenty minutes in.

Thirty-four seconds of bad networks, the last thirteen congested, had just given way to one without a cap. By its delays afterwards that was the network that repeats a fifth of its datagrams and delays each by up to 50 ms. Inputs should then be at most 100 ms old.
Their median age at 40 gateways was 78 ms half a second later, 297 after two seconds and 406 after three; and then output stopped. So a queue was growing that the drill had not asked for, and did not know of.

It was the relay's, as far as we can tell: the machine was out of processors, and the plant starved its own network. [The end of congestion](the-end-of-congestion.md) has the evidence, the change to the drill, and a change to Baton that came of it.

### The sixth run, with that seed again: passed

At `e4b8c50`, with both changes, seed 2028 applied 48,729 faults, with 7,837 changes of holder and 3.4 million commands. Every promise held, G4 in all of its 1,492 checks, and no line was stuck. The relay was seen at most 132 ms behind.
Nothing was compiling beside it this time, so this run alone does not show that the changes helped. [The runs on 12 cores](the-end-of-congestion.md#what-stopped-the-drill) do.

### The seventh run, with a new seed: passed

At the same commit, seed 2029 applied 48,327 faults, with 7,546 changes of holder. Every promise held, G4 in all of its 1,485 checks, and no line was stuck. The relay was seen at most 87 ms behind.

### The eighth run, with a new seed: passed

At `9905663`, after [the pace was redesigned](the-end-of-congestion.md#a-slower-trickle-was-not-enough), seed 2030 applied over 49,500 faults, with 7,795 changes of holder. Every promise held, G4 in all of its 1,482 checks, and no line was stuck. The relay was seen at most 74 ms behind.
