# What unaided starts cost

**Choice.** Two limits on epochs stay, because no design has them both and starts gateways unaided. The alarm for an old state is back for a gateway that has rebooted.

*A later attempt to remove both [was undone](a-generation-is-noted-in-the-shares.md).*

## The problem

Three stories that held a guarantee in release 0.1.0 had come to assert a limit. We set each beside its old form, and asked whether the guarantee can stand with these two:

- **Unaided:** a gateway on any disk is driven once it reaches a majority, though the other copies stay dead.
- **A token works:** a survivor drives the gateways that it reaches, though the majority stays dead.

Release 0.1.0 gave up the first. A gateway that had rebooted or lost its disk waited for the dead copy, or for a person.

## A gateway that forgets twice

A and B are cut off from C. The only gateway starts twice from the same disk: once beside C, which gets a token with epoch *t*, and once beside A and B, which drive it with epoch *m*.
Each side gets the same messages whichever start comes first, so *t* and *m* are the same in both orders. They differ, so in one order the epoch falls.
Only a wait avoids that, or epochs from a clock that all nodes agree on, and G1 rests on no clock.

A design can only choose the order that falls, for each kind of disk:

| Disk | We choose | What falls | 0.1.0 |
|---|---|---|---|
| An image, which looks sound after a blackout | *t* < *m* | a token after the majority: `a-token-can-be-below-a-forgotten-era` | *t* > *m*, and the majority waited |
| Empty | *t* > *m* | a majority after the token, with a second disk lost: `a-second-lost-disk-hides-a-generation` | The same |

`nobody_can_tell_whether_a_token_or_a_majority_came_first_at_a_gateway_that_forgets_both` runs both orders on both disks, and gets equal epochs.

## A gateway that the token leaves out

In 0.1.0 a token for g1 alone was also above all that g2 had obeyed. C hears neither g2 nor the majority, so its epoch *t1* must be above every epoch *m2* with which A and B might have driven g2 after a start.
If g1 then loses its disk and C dies, A and B must drive it with some *m1* > *t1*, though they never heard of the token. With the gateways' parts exchanged, *t2* > *m1* and *m2* > *t2*.
That makes *t1* > *m2* > *t2* > *m1* > *t1*. So it cannot be had either. No actuator sees this fall, since the two epochs are at different gateways.

## The alarm for an old state

`a-token-leaves-no-trace` is different: an approximate start is still an unaided one. What it conflicts with is G9, in the harmless history that looks the same. So each case was weighed by how likely its harmless twin is.

| The state passed for exact on the word of | Harmless twin | In 0.1.0 | Now |
|---|---|---|---|
| A majority that was paused, to a gateway that has rebooted or lost its log | A reboot or a new disk within a second, beside an absent copy and no driven sibling | The gateway waited | **The alarm** |
| The same, to one whose volume went back with no reboot | Any quick restart of its process | The alarm, by a second copy of the fence in memory; none if memory went back too | The limit |
| A sibling that was left out, and never isolated | A machine with a copy and a gateway reboots, or is replaced | Mostly it waited | The limit |

The first costs next to nothing, and needed no new file: a gateway's log already says whether it may have lost its end, for the sake of doses' ids. Such a gateway no longer believes that it was driven a moment ago.
Of 978 simulator tests, only the two that asserted the limit changed their verdict.

**The second could be closed, and is not.** It takes back a file in memory-backed storage that [floors](floors.md) removed, for a history that needs a paused majority, a token, a dead survivor and a volume rolled back under a running kernel.
To close the third would trip motors whenever such a machine is lost, to guard against a person's false word that a gateway is isolated.
