# A full machine

When one of three 4-core machines is lost, sixty paired lines [lost about 1,500 cycles](where-the-time-goes-now.md#what-breaks-first). This page is about the gateways' part in that, and about the scheduler.

The real runs here have 8 to 10 lines, one core to a machine, and the test profile. Other work shared the computer's caches, so single runs differ severalfold.

## The problem

Profiles of the two surviving cores, in percent of one core, with nine lines:

| After the loss | Before | 0 to 0.5 s | 0.5 to 1 s | 1 to 2 s |
|---|--:|--:|--:|--:|
| Gateways: drive | 35 | 98 to 105 | 49 | 41 |
| Copies: drive | 30 | 43 to 53 | 44 | 40 |
| Modbus | 17 | 30 to 40 | 30 | 27 |
| All other threads | 62 | 12 to 24 | 77 | 88 |

**Our first guess was that work which can wait stood in the way, and it was wrong.** The urgent threads had nine tenths of both cores already, so to lower the others' priority could gain a tenth at most, and would starve writes and displays.
Signatures were 4% of the gateways' drive threads. What tripled those was messages, at about 100 µs each, since each wakes a process whose caches are cold.

## Urgent threads broke each other off

A trace showed 4 ms between two datagrams of one loop. Urgent threads asked for [the shortest turns](failures-in-a-burst.md), 100 µs, so that they would go before ordinary ones.
But among themselves, each that was woken then took the core from its waker, read one message and slept again. With longer turns the sender finishes, and the receiver reads several messages at one wake-up.

| Turn | Cycles lost by eight lines, in each loss of a machine | Mean |
|---|---|--:|
| 100 µs | 13, 11, 67, 10, 20, 18, 3, 5, 52 | 22 |
| 1 ms | 7, 11, 12, 5, 4, 8 | 8 |
| **2 ms** | 11, 7, 15, 9, 0, 0, 6, 0, 0 | 5 |

The turns were set from outside, on one build, and the runs alternated. On four cores or more an ordinary turn is at least 2.1 ms, so urgent threads still go first with no privilege. On fewer, only their niceness does that.

## What gateways say

**These changes were built, and are not in 0.4.0.** They are in [a patch](quieter-gateways.patch) against 80b7867c. [Two stories fail with them](#what-stands-in-the-way), and there was no time to mend those.

A line of four pairs, in the simulator, in messages a second. Each row is the gain of the change beside it, which alone touches those messages.

| Messages | When | Before | After | Change |
|---|---|--:|--:|---|
| Doubts | First 0.3 s after the holder's death | 208 | 69 | Each gateway told seven siblings three times. Where nothing is lost it now does so once, and not if a sibling has |
| ...with every thread up to 40 ms late | | 433 | 33 | |
| Beacons | 0.3 to 1 s after it | 200 | 102 | News keeps a gateway awake for 250 ms, and not for a second |
| ...and after a writer's machine | | 80 | 26 | |
| Beacons to a copy that stays dead | 3 to 8 s | 67 | 23 | A standby that sent no ping got one with each scan. It is now told unasked that the gateway rests |
| Statements | First 0.3 s after a writer's machine | 160 | 80 | Where nothing is lost, the three repeats go to the holder alone |
| Wake-ups of a line at rest | | 549 | 523 | A spare sleeps through the scans at which it is silent |

Traces of real processes showed four more, which the branch also mends. They were not measured apart:

- **Each spare began to poll its devices** if a scan fell between a new holder's fence and its first heartbeat, as it does on a full machine. It read and decoded all its sensors for nothing.
- A gateway complained of a new holder 5 ms after its fence.
- It told its history of holders both at the fence and at the first command.
- A command that came too late for its permit counted as lost, which kept the gateway awake and asking often for 10 s.

| Tried | Result |
|---|---|
| A gateway that has itself waited for a core gives its holder four times as long | With every thread 40 ms late, a dead writer cost 302 ms for 319, and a dead holder 421 for 360. Two real runs each showed no difference: 212 and 80 lost cycles, against 68 and 118. Not kept |

### What stands in the way

1. `a_drained_copy_lets_another_succeed_the_holder` has gaps of 207 ms, against 200. We first blamed a cut in the number of tries, and undoing that changed nothing.
   By its times, the line is now at rest a second after the drain, so its spares join the complaints 11 ms after the writers. That comes on top of a young gateway's patience of 64 ms and the drained copy's turn. A resting line should then have that gap without these changes too, which was not tried.
2. `a_copy_that_is_given_more_than_its_link_carries_saves_what_it_sends_and_refuses_the_rest` fails. It was not traced.

Other draws of the branch met two more faults, neither of which came again. One was an approximate start of a pair after frozen standbys and a bad network, which was not traced. In the other, a hand station that a survivor had run on a write in doubt went back to its saved value for a cycle. The promises allow that, and the simulator's judge does not.

## The steady state

**The aim was to halve the gateways' 3.5 cores, and it is missed.** On that branch, a spare's sleep saves a ninth of their drive threads' wake-ups. No more was built.
The profile is flat, and a third of it is in the kernel, so only fewer wake-ups would do. Each of a writer's ten has [a reason](what-a-gateways-cycle-costs.md#what-was-not-built), and [the receipt](one-watch.md#what-was-weighed-and-what-went-wrong) saves a cycle when a writer dies in a command.
The system calls that could go without touching those are about 250 of a line's 5,744 a second: the reads of a timer and of a waker, a `statx`, and timers that are cleared between two writes of one command. They are about 1 ms of the gateways' 65.

## A killed writer

The 165 ms of the benchmark are those of a holder that has had the line for under 10 s, and so has not yet found its writer [punctual](what-a-gateways-cycle-costs.md#the-switch). After 15 s of steady running the gap is 134 ms. Nothing was changed.

## A holder that is lost with a paired gateway

That costs 1.4 s, against a target of 400 ms. The successor cannot fence the silent gateway, and cannot tell it from one that is cut off together with the old holder. That holder may give it permits until its lease ends. **So the floor is the lease.**

| Option | Why not |
|---|---|
| [A short lease](a-short-lease-beside-the-holder.md) for every paired gateway | Three times the signatures, and no rest for spares. A holder that is 70 ms late lets it lapse, and on a full machine all are |
| Let the lease name each pair's writer, so that a silent spare need not be awaited | It mends half of the cases, and adds a round of votes to every switch. It is a new rule of safety |
| Let the rack refuse the old writer | Only devices with `turn` can |

A well-placed line has no machine whose loss does this. It takes two failures within a lease.
