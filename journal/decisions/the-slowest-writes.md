# The slowest writes

Three cases were missed or could not be measured: writes during a takeover, a tenfold burst, and an overload. All figures are from a virtual machine with 32 cores and one disk,
with 60 mixed lines unless it says otherwise. Its host withheld up to a third of its cores at times, so single runs differ a good deal. Every audit was clean.

## Writes during a takeover
**Problem.** The target is a p99 of 50 ms. We had 71 and 87 with the holder cut from its gateways, up to 134 in handovers and 373 in a rolling restart.

We suspected the protocol: a write that leans on the dead copy and waits for a timer, or the successor's merge holding up its thread. But a holder that is cut from its *gateways*
still serves writes, and that case was among the worst. So we timed each stage, in a build with probes. No write started late at the client and no turn of a point thread took 20 ms.
Hundreds of *syncs* did, in the same moments as the gateways saved their fences. Each of the 240 created a file, synced it, renamed it and synced its directory.

Nothing waits for a fence to be saved, so we had thought it free. Then one plant ran each way in turn:

| The fence is | A save, median and worst, ms | Writes' p99: handover | cut from the gateways |
|---|---|---|---|
| replaced | 48 to 61, 116 | 58, 51 | 62 |
| **overwritten in place** | 1 to 11, 24 | 20, 31 | 5 |
| not saved (unsafe: for comparison) | | 9 | 6 |

It is now overwritten: one sector with a checksum, as in PostgreSQL's control file. A disk that tears a sector leaves a file that reads as lost, which gateways already survive.
Two alternating slots were rejected, because damage to the newer would pass the older off as current. Each life's first save still replaces the file, since the last life may have
died before it synced the name.

| p99 afterwards, ms | Handover | Cut from the gateways | Rolling restart |
|---|---|---|---|
| A quiet host | **51**, 21 | 5 | 20, 31 |
| A host that withheld 58 core-seconds in 55 s | **64, 51** | 16 | 47, **67** |
| Before the change, with the plant in memory instead of on the disk | 9 | | 19 |

So the target is mostly met, and a handover of all 60 lines in the same instant is on its edge. What is left is still the disk, which here serves 480 processes that would
have many in a plant. The next step would be not to sync a majority's epochs at once, since only a token's must be remembered. That changes a safety argument, and was not tried.

## A tenfold burst
**Problem.** The benchmark dropped a third or more of its writes unsent. Did the client give out, or the plant?

The client. Requests waited 200 to 700 ms to *begin*, while a write inside a copy took 125 ms at worst. But it was not short of threads, as we first thought: with one for each core
it still dropped up to 64% on a starved host. Its threads spent three or four times as long waiting for a core as running, among the plant's 500 busy ones.
Real clients have machines of their own, so in a burst ours now take a higher priority where they are allowed one.

| 6 s, about 180,000 writes | Not sent | Saved, p99, ms | Plant, cores | Longest cycle, ms | Converged, ms |
|---|---|---|---|---|---|
| Six threads | 76% | 1,615 | 19.1 | 116 | 561 |
| A thread for each core | 29% | 584 | 20.2 | 122 | 475 |
| **And priority**, three runs | 0.8%, 2.6%, 3.1% | 305, 325, 302 | 17.8 to 18.7 | 139, 158, 148 | 492, 530, 595 |
| The same in memory, two runs | none | 19, 31 | 20.3, 20.1 | 119, 133 | 522, 639 |
| 30 lines on the disk, without priority | none of 90,000 | 45 | 15.5 | 113 | 249 |

No cycle was lost, and no copy refused a write. With the client mended, the next to give out is the machine: its one disk, and the cores that syncing takes.
With every sensor of one line changing in every cycle, the longest cycle was 104 and 105 ms, the copies converged in 9 and 11, and the line took 0.6 cores.

Failures *during* a burst were measured only once, before the priority and on a starved host. Writes' p99 was 574 and 657 ms, and three cycles were lost, in gaps of up to 202 ms.

## An overload
The audit of two peaks and an overload took 75 s. It checked writes in the order of time, and so jumped between millions of records. Going point by point, and with a shorter
sounding of the line's capacity, an overload alone is audited in about 20 s. Every answer is still checked. One thread also spent 0.9 cores recording the history, so several now compress it.

| One line, batches of 100 for 5 s | Offered a second | Not sent | Saved a second | Refused: how many; median and p99, ms | MiB | Longest cycle |
|---|---|---|---|---|---|---|
| Before | 34,956 | 56% | 10,327 | about 20,000; 547, 1,069 | 323 | 102 |
| After, two runs | 30,427, 29,312 | 6%, 7% | 5,407, 4,996 | about 110,000; 54 and 58, 579 and 716 | 441, 414 | 102 |
| With a listening queue of 1,024, not 128 | 29,176 | 6% | 5,745 | 106,950; 54, 579 | 322 | 105 |

No cycle is lost and most refusals are prompt. Two things are not good. A line that is offered three times its capacity saves only half of that capacity, because reading a request
to refuse it takes the same thread. And the slowest refusals take over half a second. The kernel counted 9,606 overflows of the listening queue in one run, but a longer queue
gained no more than runs differ, so it was left out.
