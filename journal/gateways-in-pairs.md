# Gateways in pairs

A dead gateway left its hundred actuators without control until someone replaced it, and a restart cost 1.7 s. Two gateways can now reach the same devices.
Plain Modbus has no way to refuse a second writer, so the rule that keeps them apart must be ours: G12. [Pairs](../docs/pairs.md) says how to use them.

## The design

**No election.** G2 already gives a line one commander at a time, and its windows already include a write's timeout. So if a paired gateway writes only what a command tells it to,
G12 *between* epochs is G2. What remains is one epoch: one process, which chooses the writer and times the switch on its own clock.

1. **A permit.** Each command to a paired gateway names a **turn**, and a time on that gateway's clock by which its writes must have ended, timeout included. The gateway refuses a command that leaves no room for one.
   The holder counts from when it heard the stamp that it built on, adds the drift, and so knows when its last permit has surely ended.
2. **A switch.** The holder stops addressing the writer and tells it to **stand down** from its turn. It commands the partner once the old writer has said that it has, and that its writes have ended, or once the last permit has.
   Meanwhile it summons the partner, and gets a lease that quotes a stamp from the answer.
3. **Failure.** A writer acknowledges each command, so it owes a word within a round trip. Its silence counts only while its partner keeps answering: otherwise the holder may be the one that is cut off.
4. **Leases quote only the writer,** so a successor never waits for an idle partner. A token names both, unless one is declared isolated.
   Nor does it wait for a former writer: once that has been replaced it closes its window, and voters that hear so drop the grants that count from its earlier stamps.
5. **An idle partner forgets its state,** once the new writer has committed one. It reads its devices and sends beacons, but no scans and no complaints. So a switch is a gateway's restart, which the holder already knew how to handle:
   it goes on from the last state that it sent, and stages that at the new writer.
6. **A successor** goes on from a gateway's state if the partner has shown its fence and has no later one, in a life older than that state. It also does if its first votes come within about a second of the state's scan:
   had the partner driven since, a lease would have quoted it with a later stamp, and some voter would still be bound by that. Otherwise the start is approximate.
7. **Doses.** A dose is bound to one life of one gateway, as before, so the partner never writes its value. It starts with a command, in the same write. A gateway that stands down cuts its doses,
   so one that gets its turn back never reopens a valve.
8. **The one write without a permit** closes the gateway's own dose, and only within two leases of its last command. A new writer starts no dose for about 4 s, unless its partner has stood down.
   The old writer does not even make that write if it has read the valve back closed, or has been stalled.
9. **A dose is `done` only once a permit has covered its end,** which is at most a cycle later. Until then the gateway cannot know that its partner has not closed the valve. Otherwise it is `cut`, after the time that permits did cover.
   If its gateway is not heard again, the holder has the new writer log the cut, provided that it knew the dose to be running and well short of its end. If not, the outcome is `unknown`.
10. **The safe state is the device's.** A paired gateway writes no heartbeat and no safe state of its own accord. It reads the outputs back, and control is told if they stand where none of its recent states put them,
    or if no command has come for `hold_ms`.
11. **Placement.** A writer on the holder's machine gives way to a partner that is not, between doses. On a slow network pairs move one at a time.

## What was weighed

| Option | Why not |
|---|---|
| A quorum lease of each pair's own | A second election, whose failure would take a lease to notice |
| One fixed time from the scan, which repeats never extend | It must be under about 80 ms for a switch in 200, and on the congested network most commands arrive later than that. The holder knows what it has granted, so it can choose anew each time |
| Leases that quote both partners | A switch would need no vote. But a machine with the holder and an idle partner would cost every other pair 1.5 s |
| A spare whose state the holder keeps fresh | Twice the traffic, to save a transfer that takes a few milliseconds on a healthy network |
| No write at all without a permit | A dose would overrun by the length of a takeover, or until the watchdog if the majority is lost |
| Barring new doses until the old one would have ended | That can be an hour, and a successor may not know of it |
| Voters remember each pair's last writer | It would make a successor exact when the partner has long been dead *and* the takeover takes over a second. It needs a new field in every vote, and a rule for voters that have restarted |
| The holder also moves away from the writers | With each pair on two machines, the writers can always move away from it |
| Pairing a gateway by a live revision | Its earlier commands had no permits, so nothing would say when its writes had ended. It is refused |

## The model

`checks/modelcheck/src/pair` has two gateways, a device, two holders, a token, restarts that lose the disk, doses, and permits on clocks that are a factor of two apart.
Each of its seventeen rules is [shown to be needed](../docs/model-check.md). Three of them were not in the first sketch: the fresh stamp for each turn, doubting a partner that has restarted, and waiting for a permit before saying `done`.

## What the tests found

The simulator and the first benchmarks found no overlap of writers. They found many ways to be slow, and these are the ones that shaped the code.

| Symptom | Cause | Now |
|---|---|---|
| Healthy writers were replaced | A repeated command is never obeyed, so it looked unanswered | The writer acknowledges what it *receives* |
| A network that slowed down made the pair flap | No command was obeyed, so no timeout was learned | Refused commands are measured, and patience doubles after each turn that never began |
| A takeover just after a switch waited a whole lease | The candidate did not count the former writer among those that it could fence | It does |
| 2.1 s on the congested network | The new writer's old complaints set off a takeover in the middle of its switch | It stops complaining each time that the holder's order reaches it. Ignoring its complaints at the copies delayed real takeovers, and stopping at any probe blocked elections |
| A writer that had restarted stayed idle for 8 s | An order to be idle, from an earlier turn, reached its new life | Each life is summoned |
| 1 s when the holder's machine failed just after a writer had moved off it | The successor waited out the former writer's lease | Voters drop those grants |
| Up to 4.2 s, with no fault | Four pairs moved for their place at once on the congested network, while a copy caught up | There they move one at a time. Not to move at all made the loss of the holder's machine cost over 2 s, and control's memory |
| No output until the link was mended, in the outside check | A holder that was cut from the writer turned to a spare that was cut from the devices. That one obeyed, so nobody complained | A spare that reaches fewer devices is turned to only after a second, in which another copy takes the line |
| A takeover that had to outwait a dead gateway lost the memory of every pair without a live partner | A state's age was counted from the election, though the old holder had driven until the fence. The judge excused any approximate start in a new epoch | It counts from the first fence. The judge excuses one only after a switch, a token, a change of writer or 0.6 s |
| A tripped pump started by itself, in the outside check | An approximate start carried out again an order that was under 5 s old. A single gateway starts so only after a restart, which voids its stamps | A pair's approximate start takes no order as timely |
| A writer that woke undid the watchdog's safe state, in the outside check | Its first scan came before its first read-back, and showed the outputs as it had left them. The simulator's devices are read at once, and could not show that | A picture older than `max_input_age_ms` is no picture: its outputs are lost, and unwritten, until they are read again |
| 5 of 730 saved orders were taken back, in the outside check | They bore the old writer's stamp, which has no age at the new one | The holder carries the stamp over, erring toward older |
| A dose of 220 ms ran for 28, and was `done` | It began with a command that came too near the end of its lease to be written | Such a command is refused, like one near the end of its permit |

## Figures

The gap at the devices when the writer is killed, in the simulator: four pairs of 75 loops, 300 kills on each network (`survey_of_switches`). None cost a takeover or control's memory,
and an hour without faults had no needless switch on any of them.

| Network | Median, ms | p99 | Worst |
|---|---|---|---|
| healthy | 165 | 166 | 167 |
| lossy | 174 | 224 | 247 |
| busy | 455 | 529 | 552 |
| congested | 987 | 1,213 | 1,265 |

With real processes on a healthy network (`baton bench --paired --machines 3`, four lines, 12 strikes a case, a debug build on one busy computer) the longest gaps were
187 ms for a killed writer, 107 for a restart, and 192 for any machine of three.

## What remains

- **A write that has left cannot be recalled.** One that a network or a device holds beyond its timeout lands after the partner's, until the next command puts that right.
- **A replaced writer may close its own dose** for 3 s, which is a write outside its turn.
- **On the congested network there is no margin under 2 s.** In the last benchmark the longest of 56 gaps was 1,996 ms. In an earlier one, a needless takeover in the middle of a switch cost 2.9 s.
  So does losing the holder's machine before the writers have left it.
- **With a clock far outside ±10%, a pair can lose a step or two of control's memory** without saying so. A single gateway cannot, since it holds the only state.
  Two holders may even drive one partner each (seeds 411625 and 413445, after steps of over 2 s), and the simulator then compares that pair's outputs no further.
- **A holder that must begin a pair again needs the saved settings.** If its point plane is cut off it offers the line to one copy after another, which among five took 2.1 s.
  In seed 273121 the offer was never taken: the holder served the spares, the invited copies named only the writers as offered, and so the voters thought that the holder did as well. An invited copy now names every gateway that it hears.
- **Control starts approximately** if the holder and a writer are lost together, or the holder is replaced in the middle of a switch from a dead writer; or if a new holder cannot hear the partner and the state is over a second old; or under a token that declares the partner isolated.
- **A state counts as older than it is if its writer is fenced late,** since the report may be as old as the holder's first fence. So a pair that was cut off from the new holder can start approximately from a state
  of half a second, if its writer is heard before its partner. It was so in 3 of 3,000 seeds. An echo would date the report.
- **The state is sent after the old writer has stopped,** so on a slow network even a planned switch has a gap. Where the queue is full too, as when every line has a takeover at once,
  moving states can take over 2 s. In the simulator that is so for single gateways as well.
- **Late repeats of a holder's order keep its spare from complaining,** since an order has no stamp. In seed 412881 a queue five seconds deep did so for as long as it drained. They now count for one lease in a row.
- A writer that is heard but cannot hear is replaced within 300 ms, not 200.
- A dose that was stamped just before a switch expires, and must be asked for again. So is an order lost, but only if the line changes hands too, or the switch takes over a lease.
- If a revision removes an actuator and the writer dies in that instant, its safe state may never be written.
- The model has two epochs, and no read-back. The simulator covers both.
