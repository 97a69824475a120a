# A paused writer obeys an old command

**A limit,** as an independent reader agreed, provided that Baton says when it is in doubt. **Found by** the simulator: seed 700214 with `--hazards Pairs Logic Mixed DeadCopies`.

**How it shows.** A pair's writer is paused with its clock, as a virtual machine is, while a command is on its way to it. Its partner takes over. On waking 3.8 s later it obeys that command, and its outputs stand until the partner's next. In that seed a motor stopped for 33 ms, and then ran again. The partner's state is exact throughout.

**Cause.** A permit is a deadline on the writer's clock, and on that no time has passed. The judge excused two writers and G2 under such a clock, but not G9, which was promised under any clocks.

**What was considered.**

- To read all that has arrived before obeying would pass that seed, where news of the switch was waiting too. But that news can be lost, as it is in the test. The gateway then sees just what it would have seen with no pause.
- To ask the holder before each write only moves the pause to after the answer.
- To excuse it in the judge alone would leave G9 saying more than is checked. So G9 now names the clocks that a pair needs, and the judge excuses a forgotten or old step only within a lease of seeing both gateways able to write, under such a clock.

So no gateway can prevent it, and only the device could refuse that write.

**Tests.** `pairs/paused_writers.rs`. With a clock that runs, the command is refused. With one that stands, or a successor's that races, it is obeyed and the alarm is raised. Their faults are placed by hand.

## Saying so

Each heartbeat tells the spare for how long its partner has been writing. A gateway that obeyed its last command more recently than that, by its own clock and with the margin for drift, reports it for ten minutes, and the copies raise `SYS-OVERLAP-name` (`line/src/gateway/pair/overlap.rs`).
The alarm also stands if the pause came just after the write. The gateway cannot tell those apart.

| Where to compare | Verdict |
|---|---|
| At the copies, by the ages in the two gateways' reports | Nothing new is sent, but a report that the network has held up looks like a pause |
| At the gateway, by the holder's stamps before and after | Nothing new is sent, but it misses a switch that another holder has made |
| **At the gateway, by a span in the heartbeat** | A delay only hides an overlap, and never invents one |

## The two histories

A writer has sent a scan, and the command for it is in its socket. Nothing else reaches it for the next 10 ms of its own clock.

1. Nothing has failed. It reads the command at once, and must write it, or no healthy line would have output.
2. Its machine and its clocks stand still for 3 s, just before the instruction that sends that write. To the holder it is dead, so G4 makes the partner write within 2 s. Then it goes on.

Up to that instruction, its memory, its clocks and all that it has read are the same in both. That holds for any check that is added, of the holder or of the device's heartbeat, since the pause can come after the last one.
So it writes in both or in neither. The holder could prevent the second only by never replacing a writer that has not stood down, and a pair would then not outlive a gateway's death.

Seed 31011736 is the mirror image: a claimant whose clock runs ten times too fast cannot tell that the old writer's permit still stands. So behind a pair, G9 needs the clocks of G12, unless [the device refuses a replaced writer](../../docs/modbus.md#behind-a-pair).

## A look at the heartbeat

The device does know: after the pause its heartbeat register holds the partner's number. A writer could read that before each command, and give the command up. We counted what that would buy, and did not build it.

The read must come before the writer's own heartbeat, which destroys the evidence, and so before the rest of the command. With a round trip of *h* to the holder and *d* to the device, and *n* requests in a command:

| | A pause lets a write through if it begins within |
|---|---|
| Today | *h* + (*n* − 1) *d*: from the scan until the last write leaves |
| With the read | *d*/2 + (*n* − 1) *d*: from the moment that the device serves the read |

So it trades the holder's round trip for half the device's, and on a plant's own network we expect a device to be the slower of the two. It would help only behind a slow link to the holder, would close nothing, and would cost every pair one more request in each cycle.
A `turn` register is different in kind: the device judges the write itself, so no moment lies between the check and the act.
