# Evidence for an exact state

**Choice.** A restarted gateway gets its holder's last state only if some node that has run throughout can rule out a token since. No disk counts, and nor does a sibling that merely knows of none.

## The problem

A majority need never hear of a token. [Floors](floors.md#what-a-second-reader-found) took any sibling's ignorance for proof that there was none. But a sibling may have been left out, or be on an image itself.
Four stories showed control going on from before a token, with no alarm.

## What counts

| Evidence | Why no token fits |
|---|---|
| Every copy has run since it heard the gateway at work | One of them would be the survivor |
| The holder and a majority saw it driven within the last 1.6 s, and [it has not rebooted](what-unaided-starts-cost.md#the-alarm-for-an-old-state) | A gateway co-signs nothing for 2 s after a majority's lease |
| **A sibling's *alibi*:** since the state's epoch it has never lacked a new lease for those 2 s, nor lost all its actuators | It would have had to co-sign, or be isolated |

The first two are as before. An alibi names an epoch and not a time, so no clocks are compared. [A second reading](a-second-reading-of-members-ceilings-and-pins.md#exact-states) found that one paused node broke it, and mended that.

Reading the pairs found a fifth case, with no bad disk in it. A spare is cut off, the writer is left out of a token, and the survivor and the spare then die. The voters' leases showed the writer's state to be the last.
They now show that only if the writer has been idle for under two leases, or the partner is back with evidence from the table.

## Options

| Option | Of the four stories, closes | Cost |
|---|---|---|
| Bring back the seal on a gateway's disk | none for certain: a volume's snapshot passes, and a reboot breaks it | A file, and rules for each way of restoring one |
| The survivor notes its token on disk | 1 | A file and a message. A dead survivor tells nothing |
| No sibling counts | 3 | Each reboot of a machine with a copy and a single gateway is an approximate start |
| **The alibi** | 3 | The start is approximate if a copy is away or has restarted, the gateway was down for over 1.6 s, and no sibling was driven throughout |

[The earlier fear](floors-reviewed.md#the-fixes-read-in-turn) was that any cure would trip motors after ordinary reboots. That was wrong: no other story of about 880 lost its exact start.
An alibi that a loss of all devices has broken stays so until the next election. That errs toward the alarm.

## What remains

`a-token-leaves-no-trace`. In each pair C is dead at the end, and G1 starts on the same old or empty disk.

| | Harmless | Harmful |
|---|---|---|
| Clocks | A and B lose touch with C and G1. C dies, and G1 restarts within a second | A and B are paused with their clocks. C drives G1 under a token. C dies, G1 restarts, and they are resumed |
| No isolation | The machine of C and G1 is cut off and fails, while A and B drive G2 and its devices | The same, but the arbiter has meanwhile called G2 isolated, and C has driven G1 |

A, B and G2 get the same messages at the same readings of their clocks, and G1 has the same disk. Each harmful history breaks a stated condition: clocks within 10%, or the isolation of a gateway that is left out.
