# A silent spare is left out

**Choice.** Beside an unheard partner, a writer's state is exact if no lease that could have served that partner afterwards quotes it. The holder sees to it that there is soon no such lease.

## The problem

A successor compared the age of the partner's last quote with that of the writer's last command. With copies at ten times their rate, [an old state passed for exact](../bugs/four-storms-on-paired-lines.md).
[A first rule of order](the-order-of-leases-shows-a-switch.md) was added to the clocks, and taken back when it held 2 batches of 100 after single faults.

## The rule

- Leases are ordered by epoch, and then by the holder's stamp. A holder commands only on its newest.
- A voter's promise names the last lease that it signed for each gateway. The writer's report names the first that could still serve its partner. The state is exact if a majority's names are all below that.
- A holder leaves a spare out of its leases once that has shown for half a second no sign of hearing it.
- If the spare has been unheard for as long, each permit also says that there will be no switch under the present lease. The writer then names the next, and otherwise its own.

The half second is on the holder's clock, but it decides only how soon a takeover can be exact. The voters no longer date any quote.
A restarted partner's age still counts, unless the voters name a later lease for another life of it.

## What was tried

| Rule | Copies' clocks 900% fast | The story of a hundred batches, 20 seeds |
|---|---|---|
| Ages alone | wrongly exact | none held |
| Ages and order, with the writer timing its partner's stamp | approximate | seeds 14 and 18 held |
| Order alone, and a silent spare is left out | approximate | at least seeds 1, 9 and 14 held |
| The same, with the holder's word | approximate | none held |

We had blamed a voter that had just returned. That was wrong for all three that we traced: the line was handed back to its home within half a second of a gateway's loss.
The claim ends the renewals, so the last lease still quotes the lost gateway, and the old holder drives on it for a second. No later lease can say that it was not used for a switch. Only the holder can.

Two options were weighed by reading alone. To have the voters sign for each switch would make nearly every takeover exact, but puts a majority's round trip into a switch.
To keep quoting the old stamp, with the word alone, needs an order of stamps across lives, which there is not.

## The cost

A spare that returns after half a second's silence can take over only under the next lease, which the holder asks for at once. Before, that was so after 0.9 s. A paired report grows by a lease's name, and a permit by a byte.

## The model

`inheritance` has no clocks: three voters, leases that only some sign, late commands, and one restart of a gateway or a voter. It holds over 757,121 states with three leases, and 332,569 with two holders and two leases.
Without any one of its six rules it fails in 7 or 8 steps. A first version, with two holders, three leases and every old lease kept, was stopped at 2.5 GB.

## What remains

A voter that has restarted knows only when that was, by its clock. If the majority needs it, the state is exact once the writer has obeyed for 1.1 s beyond that. A restarted partner's age is used in the same way.
So a fast clock can still make such a restart look older than the writer's last command: the limit `a-restart-and-a-fast-clock-hide-a-switch`. Where that node was cut off from the others, nothing else tells the two histories apart.
Where it was not, what they last heard of its earlier life could, and that is not used. Always to doubt it would close the limit, and hold batches on true clocks.

The hand-back to home still goes ahead in the half second before a lost gateway leaves the holder's reach.
