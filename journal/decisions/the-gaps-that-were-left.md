# The gaps that were left

**None of this is in the product.** The four changes that it calls kept are commit 72b8aa10, on top of 8cbfbe7f. They were ready too late for the last check and for sixty lines,
where paired plants already have needless takeovers under load, so a less patient switch was not shipped unmeasured. They are the first thing to try next.

## The problem

[Sixty real lines](measuring-quick-takeovers.md) missed every aim but the healthy median. With 10% loss the gap was 193 / 331 ms (median / p99), a writer's failure took 166 or more, and congested it was 712 / 1,076.
The simulator's lossy gap was only 144 / 175, since its threads are never late. So `gap_parts` now has `--lag-us`, and `--victim` for pairs. All figures are simulated unless they are called real.

## The choice

- **The lookout also asks where the network loses,** if it is quick. A lost look is repeated after 3 ms, like a lost scan. A healthy line sends nothing new.
- **A complaint that is lost by itself still counts.** It took all sixteen complaints of four gateways to prove a failure, and they all arrive one time in five. Two missing in a row still count for nothing, so a blackout moves no line.
- **A state has 50 ms before a hold is sent.** A hold ends a gateway's repeats, and if the command after it was then lost, a whole cycle was. Holds were withheld only until the next scan, which can be a millisecond away.
- **A writer with no dose is given the patience that has been learned:** four times its own timeout or its lateness, between 24 ms and the old 60. One that is dosing keeps the 60, since a needless switch would cut the dose. So does any on a network that loses.

None changes what may be signed, permitted or obeyed, so no model changed.

## Lossy

Threads wake up to 3 ms late. A row has 300 failures, so a p99 is uncertain by about 10 ms. None had a needless takeover or a lost cycle in its 300 calm seconds, and each sent 323 to 330 datagrams in a failure's first 300 ms.

| Change, by itself | Gap | Datagrams a second | Kept |
|---|---|--:|---|
| None | 165 / 200 | 400 | |
| The look | 139 / **234** | 442 | yes |
| A lost complaint counts | 162 / 188 | 400 | yes |
| No second hold | 165 / 200 | 400 | yes: the look needs it |
| Twelve quick repeats after a fence, for four | 165 / 200 | 400 | |
| Pre-votes at two fifths of the patience | 163 / 209 | 400 | |
| Quick elections even after the cycle is lost | 165 / 199 | 400 | |
| The state is repeated at the network's pace | 164 / 212 | 400 | |
| **The three that were kept** | **138 / 198** | 442 | |

The look moves most takeovers onto the next scan, which is how the holds came to light. It does nothing for a holder that fails after it, and so **the p99 has not moved.** That is a cycle, up to 64 ms for the scheduler, and the election.

## Pairs

A row has 60 failures of a writer, so its p99 is the worst. There was no needless switch in a calm minute, and calm traffic is the same to the datagram.

| Patience | Prompt threads | Up to 2 ms late |
|---|---|---|
| 60 ms | 163 / 164 | 166 / 175 |
| Learned, at least 16, and asking every 4 | 120 / 120 | 135 / 175 |
| **Learned, at least 24** | **128 / 144** | **135 / 174** |

Asking after 4 ms would wake every writer whose devices take longer than that, in every cycle.
The worst case hardly moves. A writer that dies just after its scan has a new permit, of 20 ms and its devices' timeout, and safety needs that waited out.
A writer that is asked to stop gives 100 / 100, so a real drain's p99 of 135 is no wait of the switch's own. It was not traced.

## Congested

From the fault, the next scan takes 50 ms, and three rounds of complaints 300. Their way and the long probes take 80, the claim 10, the fences 60, their answers 50, and the slowest command 60. The last command is by then 105 ms older still.
These rows have 180 and 120 failures, so a median is uncertain by about 20 ms, and a p99 by 100.

| Change | The other lines stay calm | All fail together | Datagrams a second |
|---|---|---|--:|
| None | 717 / 1,103 | 781 / 1,139 | 445 |
| **A lost complaint counts** (kept) | 665 / 949 | 786 / 1,159 | 448 |
| Pre-votes at two fifths of the patience | 686 / 1,019 | | 459 |
| Nudges after one try, for two | 671 / 1,041 | | 455 |
| Those three together | 637 / 993 | 756 / 1,156 | 465 |
| Complaints three times as often | 668 / 1,037 | | 552 |
| A long probe of one gateway | 660 / 1,013 | | 442 |

**The aim of 400 / 800 is missed,** and when all lines fail together, as in the benchmark, nothing was gained. The probe and the pre-votes were left [for the same reasons as before](a-takeover-before-the-scan.md#the-congested-network).
In a line-hour each, needless takeovers went from 0 to 0 on the lossy network, from 0 to 2 with the shared queue, and from 2 to 1 on the saturated one. Those are too few to tell a rise.

The code of every trial is in the commit "Try eleven ways to shorten the gap, each behind a switch".

## On three real lines

These are single runs of 18 failures on a crowded machine, with clean audits. The first is of a somewhat earlier build, under another load. **Sixty lines were not measured.**

| | Median / worst gap, ms | Needless |
|---|---|---|
| Lossy, before | 150 / 177 | none |
| Lossy, after | 124 / 151 | none |
| A writer is killed or frozen, after | 145 / 163 | no switch, and one takeover while the machine was up to 34 ms late |

## Wrong guesses

- **That a kill is slower than a power cut in Baton.** On three real lines with 10% loss they took 150 and 149 ms, nine times each. The difference takes sixty lines on one computer.
  There a kill is always the first case, and has Linux [search every node's socket](sixty-paired-lines.md) for each refused datagram: 10 µs with 480 sockets, against 4 for one that arrives. Which of those it is has not been shown.
- **Lost fragments of commands and states.** On those three lines the first fence came 141 ms into the gap, and all that followed took about 5.
