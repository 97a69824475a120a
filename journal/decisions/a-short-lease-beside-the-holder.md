# A short lease beside the holder

**Deleted.** It left a write no time, and [such a gateway drove nothing](../bugs/a-gateway-beside-the-holder-drives-nothing.md). Commit 4b37983d has the code.

## The problem

When one machine has both the holder and a gateway, its loss leaves a gateway that cannot be fenced. The successor must wait out that gateway's lease, and the others go 1.3 to 1.5 s without a command.
A plant that spreads its gateways over the copies' three machines has no other kind of machine.

## The options

| | Gap | Cost |
|---|---|---|
| A short lease for every gateway while the network is quiet | under 400 ms | Three times the signatures, made and checked, on every line. Spares could not rest |
| A length in each quote | the same | A new rule of safety: a later, shorter grant must not replace an earlier, longer one |
| **An earlier stamp, only for the gateways beside the holder** | the same | Three times the votes, on such lines alone. Only those gateways check each new lease |

A lease counts from the stamp that it quotes, and a voter that has heard the gateway's clock since binds itself only for what is left.
So the holder quotes a reading from 957 ms ago. The gateway then has 270 ms, and the voter is bound for 330 to 350. Neither can tell that from a report that was held up, and `Grants` and `Gate::admit` are unchanged.
The model `drift` already lets a stamp be signed at any age. It now has that case as a milestone, so it cannot pass without visiting it.

270 ms is two cycles and 70 ms: a lease is asked for just after one scan, comes with the next command, and must last until the one after that has come.

No storm had a short lease at first, since only paired lines shared a machine. The hazard `SharedMachines` now gives them one, and 1,800 seeds with it broke no promise.

## What else had to be quick

- The copies kept a silent gateway in reach for 500 ms, and believed the dead holder's word that it served it for 750. One that has asked for a short lease is now given up at its first missed report.
- Such a gateway reports to the standbys in every cycle. With a report of 600 ms ago, the margin for drift would add 130 ms to their grants.
- A holder that is cut from its voters used to be replaced when all its gateways saw their leases run low. Now one lapses long before the others notice, which cost it 430 to 660 ms. So a holder whose short lease is not being renewed answers no look.
  That failed at first, because a gateway whose look went unanswered sent its scan again, and got its command again.
- The voters were first judged by their links' records, which kept the lease long for a minute after any restart. Their votes of the last second now decide.

## What it gives, and costs

In 90 simulated losses of such a machine, by power cut, freeze and cut, with three to five copies and one or three of four gateways on it, every gap was under 400 ms.
On real processes, one run of four lines had gaps of 329 ms (`baton bench --three-machines --case holder-and-gateway`). A holder and a gateway that the file puts on different machines still take 1.4 s.

The cost comes when a quiet network turns bad at once, before the first long lease has arrived. Thirty runs of each:

| The network becomes | Runs with a lapse | Longest gap, ms |
|---|--:|--:|
| Busy | 0 | 188 |
| Lossy | 1 | 159 |
| Congested | 13 | 513 |

A lapse holds outputs until the next command. The congested network has gaps as long with no lapse.

Paired lines are left out. Their holder has a home with no gateways, and is away from it mostly when a machine is already down, so that no majority would outlive another.
