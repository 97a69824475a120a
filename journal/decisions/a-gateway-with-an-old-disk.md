# A gateway with an old disk

*Replaced by [floors](floors.md).*

## The problem

Accepted epochs must never fall at a gateway. A majority's epoch proves itself, since its certificate is fresh. A token's does not: the majority may never have heard of it.
So a gateway that had obeyed a survivor, came back with an old disk, and heard from nobody who knew, obeyed the returning majority at a lower epoch.

The model check showed this, and so did the simulator (seed 137443). We had called it a limit, and kept the simulator's random faults away from it. That was wrong: the promise has no such
condition, and an old disk is one of the faults that it is meant for. On real processes [the outside check](../../checks/outside/REPORT.md) then broke it on purpose in 11 of 12 tries, over six variants.

## What can be had

There are two authorities, the majority and the arbiter, and each may act without the other's knowledge. If a gateway has forgotten, and all who remember are absent, then
"there was no token" and "there was one" look the same to it. It can wait, or it can guess. So the choice is how much to remember, and whom to wait for.

| Option | Closes | Costs |
|---|---|---|
| Rely on its own disk after a lease (as it was) | nothing | |
| **Also start from the last epoch in its own log** | every case in which the log survives | reading one file. The log is not synced, so it can only raise the fence, and never ends a wait |
| **With two siblings or more, wait for one of them or for every copy** | an old disk and log together | a gateway stays dark if it restarts while all its siblings *and* a copy are away |
| The same with one sibling or none | the same, on small lines | one dead copy and a restart would stop a line of one gateway. So would every blackout that leaves it a copy short |
| Always wait for a sibling, even when every copy answers | the survivor's disk lost too | the first gateway back after a blackout could not start. It takes two lost disks and a lost log to need this |
| A doubtful gateway makes the majority skip many generations | all of it, without waiting | needs a bound on tokens that the arbiter cannot check, and then a token must outrank skips that *it* never saw. The problem only changes sides |
| Order a token just above the gateways' fences, and have a restarted gateway demand a new claim | all of it, for majorities | the mirror image: a token for a stale survivor could then fall below a majority's forgotten epoch |

We took the two in bold. The last three were judged on paper. A line of one or two gateways goes on trusting its disk, for the reason that a copy may become `provisional`
on the word of half the gateways.

## How it is checked

- The token model holds with an old disk among three gateways, and breaks G1 when the new rule is removed.
- The simulator's random faults give gateways old disks after a token again, on lines of three or more. It does not simulate the log, so it tries the harder case.
- `a_gateway_with_an_old_disk_obeys_nobody_until_it_hears_one_of_two_siblings` tells the story.

One check had to claim less. The audit owed a restarted gateway output after two leases, whoever was away. On lines of three or more it now owes it once the gateway reaches a sibling
or every copy. That gives up some time, in a triple fault, for a right answer. [Promises](../../docs/promises.md) lists what remains.

## Waiting for every sibling: built, and not kept

A gateway with no data, or with used data and no log, *knows* that it has forgotten. It could wait for all its siblings or every copy, and so never be let go by one that a token left out.
We built that. The token model then kept G1 with one of three gateways left out, and broke it in 13 steps without the rule.

It failed the simulator at seed 3258, where no token was to blame: a replaced gateway stayed dark, beside two that were driven, because a fourth and one copy were down. No token could have helped it, since a majority was driving. The attempt is commit `fc5328b`.
That is far likelier than the case it closes, and an old or torn log would still have been open. To keep it we would have had to weaken that test, so we did not keep it.

It came back later, in a stricter form and with a way out: see [Admitting a gateway](admitting-a-gateway.md).
