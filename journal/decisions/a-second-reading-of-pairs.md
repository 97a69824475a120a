# A second reading of pairs

[Pairs](gateways-in-pairs.md) touch the one rule, so a reader who had written none of them (a model) tried to break them.
**Nothing brought two writers or two epochs to a device, ran a dose twice, or called a wrong one `done`.** What broke was the choice of *when* to switch.
Its tests had used faults that are whole and lasting, on devices that are all written. Partial and brief ones, and a second kind of device, showed the rest.

## How

- Real processes, a typed file, and two scripted Modbus servers that can drop, delay or refuse any request of either gateway: 21 scenes.
- In the simulator, each of 30 faults at the writer, the spare, either's machine and home, once and flapping, with 6 seeds each.
- 2,100 storms of those faults, mostly under 200 ms apart, with doses, orders, handovers and clocks 10% off; and 500 runs through two tokens and an emptied disk.
- [The outside check](../../checks/outside/README.md#pairs-machines-and-networks), which gained 15 rules for pairs.

## What was found

Each figure is that row's own scene, before and after. The tests are in `stories/pairs/half_failures.rs` and `devices/tests/field/paired.rs`.

| Fault | What happened | Cause | Now |
|---|---|---|---|
| The writer of a `one_connection` device dies | 1.4 s, and then **every loop stood still for good, with no alarm** | The spare, kept out at its start, never asked again, so the device stayed "cut off". The read-back that should have cleared that was taken and not told | Control goes on |
| A device refuses only the writer | No switch, and the watchdog tripped | A refusal counted as reach | 125 ms; 1.1 s if only writes are refused |
| The writer's long datagrams are lost | The same | It answered every short question | 627 ms |
| The holder's long datagrams are lost | 5.2 s, and the watchdogs tripped | Heartbeats, and the holds of each new turn, kept both gateways content | 1,468 ms |
| The holder goes deaf | 1.1 to 1.3 s, where single gateways take 168 ms | Its repeated heartbeats passed for answers | Under 200 ms |
| A gateway that once froze freezes again as the writer | 0.8 to 0.9 s | Each answer in its backlog was a lateness, so one freeze taught 800 ms of patience | Under 200 ms |
| The holder dies while a replaced writer has not heard of it | 1.2 s | Both sent their states, and the older displaced the newer | Under 600 ms |
| A device answers reads, but no writes | 188 switches in 10 s | A spare cannot try writes, so it always led | 3 |
| One request is lost during a dose | A switch cut the dose, 8 times of 8 | The spare's poll beat the writer's second try | 0 of 8, with gaps up to 145 ms |
| A meter that is only displayed dies, or any device returns | Up to 3 switches, which cut a dose | Whichever gateway noticed first led | No dose is cut |
| The writer dies beside such a dead meter | 663 ms; 1,272 with a timeout of 2 s | The called spare waited for its timeout | 164 and 218 ms |
| A device that control only reads dies | 291 ms at all actuators | Commands were held back for the spare's try, of 200 ms | 107 ms |
| None, with a device that is only read | A false `SYS-DEVICE`: "gets no commands" | It was given commands, whose permits were shorter than its timeout | It is given none |
| A replaced writer wakes | Its sensors read `bad` for up to 80 ms | Its silence passed for an unopposed claim to show them | They stay good |
| SIGTERM with no spare, during a dose | The valve was left open for the watchdog | It exited at once | The dose is `done` |
| `baton switch` is refused | It happened later, unasked | The writer went on yielding | It is dropped |

## Choices

**Which lead is worth a switch** (`driver/pair/reach.rs`). Devices now count in three ranks: written, used by control, and displayed. A lead in the last is a planned switch.
A fresh lead in the others counts at once, and one that follows a switch or a device's return must last. A fixed wait for every lead is simpler, but must outlast a scan, and so would cost a cycle whenever a writer loses its rack.

**During a dose** the first mend gave the writer a whole timeout for its second try. That saved the dose and lost the cycle: 200 ms in 7 cases of 8, since nothing repeated the broken command.
The outside check then showed the same gap with no dose, from a network's flap. A gateway now scans again when its device is back, and the wait is half a timeout.

## Wrong guesses

- Ignoring heartbeats that answer the same stamp left 251 ms in 3 seeds of 12. A receipt had given the deaf holder one newer stamp, so heartbeats now name only a scan's or a beacon's.
- Keeping the first answer of a backlog left 212 ms, since it still widened the next permits. Ignoring every late answer kept a holder from learning that its links take 150 ms: 898 ms, and needless switches. Only the first late round is ignored.
- A holder that fell silent at a new writer only was not enough: it took its own silence for that gateway's failure, and switched back.
- An older state was still kept if the last scan named it. A copy that had held the line before had such a scan left over, as 1 of 400 random seeds showed.
- Expected, and not found: a dose that the partner runs again after a reseed, and a gateway that kills itself without having been frozen.

## The outside check

| Seed | Lines, seconds | Switches, doses | Longest gap after one fault | Broken |
|--:|---|---|--:|---|
| 1 | 6, 60 | 50, 664 | 308 ms | R4 four times, at a load of 130 on 32 cores. Not traced further |
| 881799 | 6, 150 | 135, 1,616 | 201 ms | R4 once: the flap above |
| 17483, after its mend | 5, 140 | 111, 1,300 | 177 ms | none |
| 614808 | 5, 140 | 91, 1,266 | 179 ms | none |

Two of its rules were wrong at first, as the records showed. R3 and R4 charged an episode with a gap that the next one's faults had begun. R6 took the millisecond's step of a scan between two cycles for the measure of the next whole one.

## What remains

- Cutting home from whichever machine writes, again and again within seconds, costs up to 0.8 s (`a-flapping-link-slows-a-switch`). The cause is not traced.
- A device that takes 12 ms for each request makes a switch take 280 ms, and one with a single connection cannot be switched by plan. The guide says so.
- In 3 of the 2,100 storms the simulator's judge reported G10. In the two that were read, a step that no gateway had obeyed seems to have been carried into a later turn, as the promise allows. The judge excuses that only after a gateway has stood down, and was left as it is.
- Another of those 400 seeds was 0.3 s late on the congested network, when two copies and a gateway started together. It looks like `waiting-gateways-are-driven-late`, and was not traced.
- The simulator's judge allows a paired line any approximate start that is announced, so only stories and R5 would notice a needless one.
- The models were not compared with the code.
