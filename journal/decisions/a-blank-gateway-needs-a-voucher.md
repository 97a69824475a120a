# A blank gateway needs a voucher

**Choice.** This design was modelled and built, and not merged. It left a line dark after a plain repair. The product, its stories and the model `eras` are as they were.

## The problem

An epoch can fall after [two lost disks](../bugs/a-second-lost-disk-hides-a-generation.md), or after [one beside a sibling that is an era behind](../bugs/a-token-can-be-below-a-forgotten-era.md).
[The proof that one order must fall](what-unaided-starts-cost.md) assumes that no gateway waits. So [the last attempt](a-generation-is-noted-in-the-shares.md#what-to-try-next) proposed a wait.

## The design

A gateway whose disk has no fence is *blank*. A token opens a generation if any of its gateways is blank. A blank gateway obeys no majority until somebody has spoken who would know of every generation:
a sibling with its fence, every copy with its memory, every gateway's whole log, or the arbiter by a *pass*.

A pass has a token's form, with no number and no duration. `baton arbiter admit` signs it for one life of the gateway. It names the highest generation in all the arbiter's records.

## The model

With these rules `eras` holds with no excuse for a lost disk. It breaks without the wait, if a blank sibling may vouch, and if a token beside one blank gateway stays in its era. It has no device and no logs. Three falls remain:

| The counterexample | It looks like |
|---|---|
| A disk lacks its last era with no sign, and nobody who takes part in a token knows that era | A token after a plain blackout |
| An image hides a generation from a majority, with no sibling in reach | A plain reboot beside a dead machine |
| A gateway that a token left out is reconnected too soon, and vouches for a blank one | A replaced machine, beside a sibling that has restarted |

## How it failed

**As designed,** a replaced machine with a copy and the only gateway needed a person, while all else ran. Stories forbade that, and some were at first given a pass to fit.
No rule can tell that repair from one in which the machine first drove under a token that opened a generation. Every node holds the same bytes, and only the arbiter knows better.

**A second version waited only for absent nodes.** Once all had answered, the gateway went on with what they knew. That closed the first bug only while the survivor is away.
It passed 318 of 319 nearby tests in the simulator, and 26 tests of the arbiter on real processes. But:

- Of 14 outside scripts that lose disks or replace machines, one failed, twice of two, and was sound on a build without the change. The machine with a copy and the only gateway dies, and is replaced by the runbook. `baton replace` did not finish, and the line had no output. It was not traced. Probably the gateway waits for the moved copy, and that copy's move waits for the gateway.
- Storms 893, 955, 1944 and 1962 of 2,000 ended with a gateway undriven beside an absent copy. The first version had passed all 2,000, with an operator who gave passes during recovery. The second was run without one.

A dark line after one dead machine is worse than an epoch that falls after two lost disks and a token.

## Reading a rack's number

This was built too, for [a survivor that its rack refuses](../bugs/a-survivor-is-refused-by-its-rack.md). A refused gateway read the device's `turn` registers. Under a token it told the survivor, and `grant` signed a second token above that number. Under a majority it took a token's number as its fence, up to 16 generations ahead.

On real processes the second token was above the rack's number, 14,338 against 8,192, but `grant` still reported a refusal, perhaps from a stale status.
The test for a majority failed before it reached the rule: a pair's blank gateway took no commands from a survivor, with every other gateway left out. That was not traced, and may not come from this design.
The rule had no model, and only the bound of 16 kept a replaced line from following its successor.

## What to try next

Let `baton replace` give the pass, since a person is there anyway. It must then also work where the arbiter's key is kept elsewhere.
And `admit` must not trust a status in the first lease after a restart, which still shows the gateway's last life as driven.

Its code and its model are kept as [a patch](a-blank-gateway-needs-a-voucher.patch) to commit `04148f3f`.
