# Gateways in pairs

**Choice.** Two gateways reach the same devices, and the holder chooses which writes. It gives that one a short permit with every command, and keeps the other's cache of the state warm.
A switch needs no election and no new epoch. [The guide](../../docs/pairs.md) says what a user sees, and [a pair's devices](a-pairs-devices.md) how a permit binds a write.

## Why

A single gateway's loss left its actuators to their watchdogs. Gateways that chose between themselves would need a third voice, and the lease is too long to wait out: 1.5 s, where a cycle is 0.1.
The holder is already unique, already hears both, and already has the state.

## The rules

1. A *turn* is an epoch and a number. A gateway refuses earlier turns, and shows a later one only once its writes have settled.
2. A permit is a deadline on the writer's clock. The holder gives the partner none until all that it gave have ended, or the old writer shows the new turn. A new lease ends all earlier permits.
3. The writer is replaced when it is late while the spare answers, when the spare reaches more devices, or when it asks to be.
4. A successor takes the later of the two states. If one gateway is unheard or has restarted, the other's is exact only if the voters' promises show that no lease could have let the first begin a turn since.
5. A dose belongs to one turn of one life, and its permit covers its end.
6. A token names both partners, unless one is declared isolated.
7. The holder returns to a home that has no gateways, so one machine never takes both it and a gateway.

The models `pair` and `partners` check these, and [find a breach without each of twenty rules](../../checks/modelcheck/RESULTS.md).

## Measured

In the simulator, at the devices, on a line of four pairs with 75 loops each. On a healthy network the longest gap is 143 to 173 ms for any one blow, and 100 ms for a planned switch.
On the congested one, none of 5,200 runs of thirteen blows was late or approximate:

| Blow, 400 runs each | Median | p99 | Worst, in ms |
|---|--:|--:|--:|
| The writer is killed | 898 | 1,116 | 1,230 |
| Its machine dies | 943 | 1,182 | 1,239 |
| Its machine goes deaf | 1,424 | 1,660 | 1,704 |
| It loses its devices | 403 | 723 | 943 |
| The holder's machine freezes | 811 | 1,214 | 1,435 |
| The writer's machine is drained | 384 | 598 | 790 |

With that queue always full, 1 run of 780 was late, by 50 ms. In 10,881 switches during doses none ran twice, and none that was short or long was `done`.
`PAIR_SEEDS` sets the number of runs in both stories, and `PAIR_CASES` the network.

**Random seeds with `--hazards Pairs` do not all pass yet,** so CI runs no sweep of them. Of 3,000, 11 failed, and none had two writers. Four were late; the two that were traced by under 0.1 s, as a majority restarted.
One was the bump below, one had a successor's clock ten times too fast, and five had copies that stayed stuck or a survivor that read an old value. After later changes 2 of the first 200 are late, by up to 0.33 s.

## What it costs

- A spare sends its beacons every cycle, so a line of four pairs sends about 33 datagrams a cycle, where 21 were planned.
- When congestion begins abruptly, about one of a line's four pairs switches needlessly. That cuts a running dose.
- No holder bequeaths a pair's state. If both gateways restart and another copy is elected, the start is approximate.
- After a switch the displays refill, and a majority must save that, as after a gateway's restart.
- On the lossy network the holder's loss has a p99 of 232 ms, so it sometimes costs a cycle.

## What went wrong on the way

| It showed as | Cause | Now |
|---|---|---|
| An old state passed for exact | A time before a copy's start became its start | Successors compare ages |
| A new writer restarted a motor that a watchdog had stopped | Commands that never arrived "explained" the safe state | Only those up to the state that it goes on from count |
| Valves bumped | A gateway fell safe in its own mind, and moved nothing | Only the watchdog gives a pair's safe state |
| A machine's loss elected a new holder in 4 lossy runs of 10 | Unanswered probes to its gateways looked like a queue | They no longer count as one |
| Draining a machine with the holder on it cost 0.7 s | Its gateways left at the successor's fence, before it had their states | They stay for up to a lease |
| An old state passed for exact after a holder's clock had stood still | It dated that state by its own clock | The gateway's counts too |
| An approximate start bumped a valve | The state was lost after the partner's writes had been taken out of the read-back | They are put back |
| A short dose was `unknown` | It waited for a command, and the request's word on the clock was spent meanwhile | That word waits with it |

A single gateway's messages kept their sizes. One byte more in a report changes every seed's draws on a link with a queue.
