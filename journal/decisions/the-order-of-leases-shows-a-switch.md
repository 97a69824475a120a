# The order of leases shows a switch

**Choice.** Beside an unheard partner, a writer's state is exact only if the order of the leases says so, as well as the copies' clocks.

## The problem

A successor compared two ages: that of the partner's last quote, by the copies' clocks, and that of the writer's last command, by the writer's.
With copies at ten times their rate, [a lease that had made the partner the writer looked too old](../bugs/four-storms-on-paired-lines.md), and an old state passed for exact. This was the known issue `a-fast-clock-hides-a-switch`.

## The rule

- A lease is named by its epoch and the holder's stamp, which give an order at any rate.
- A voter's promise names the last lease in which it signed a new stamp of each gateway. One that has forgotten names the first that it has signed since. Until then it rules nothing out.
- The writer names the lease of its last command, if that left the partner out, or had a stamp of the partner's that the writer had known for too long for a switch.
- The first must be no later than the second. A holder commands only on its newest lease, so no earlier one can have been used afterwards.

Only paired lines send either name. The story with clocks 900% fast now starts approximately. The rule only adds a condition for an exact start. It is not in the model, whose clocks are true.

## Options, weighed by reading alone

| Option | Why not |
|---|---|
| Compare the leases and no more, as [first sketched](a-second-reading-of-members-ceilings-and-pins.md#the-limits) | A switch can use the very lease that the writer last obeyed |
| Take both ages on one voter's clock | It needs no new field, but fails if that clock is fast between two quotes, or the writer is quoted again later |
| Drop the copies' clocks | Beside a stamp that is still quoted, one fast clock at the writer would then hide a switch |

## The cost

The writer counts from when it first saw a stamp, not from its issue. So a partner must have been lost for up to one renewal longer before a takeover is exact.
A voter that first sees an old stamp in a lease which the writer never obeyed also makes the start approximate, if the majority needs it. Neither cost was measured.
The gateways' own clocks must still keep within 10%.

## Why it was taken back

The code is in 2728eef6, and is not in the tree. With it, the story of a hundred batches held two of them for lost memory, on seeds 14 and 18. That story has only one fault at a time, 2.5 to 3.5 s apart. Without it, none is held.
We did not trace the two, but a voter that has just returned is one of the costs above. The tests with `pair` in their names had all passed, and that story is not among them.
A held batch after one ordinary fault is worse than a wrong state under clocks at ten times their rate, so `a-fast-clock-hides-a-switch` was open again. [The cause was a handover, and a later rule allows for it](a-silent-spare-is-left-out.md).
