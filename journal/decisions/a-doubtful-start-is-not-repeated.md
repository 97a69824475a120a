# A doubtful start is not repeated

Code: `doubtful_start` in `crates/line/src/driver/pair/outputs.rs`, and `note_motor` in `gateway/pair/progress.rs`.

## The problem

A pair's writer falls silent with a motor's start in hand, and its partner reads the motor as off. Either the start never left, or [the device has stopped the motor since](../bugs/an-unconfirmed-start-is-written-again.md).
The holder took the first for granted, since its earlier commands explained the reading. In the simulator, a reset just after the start then gave a second start.
[A cleared heartbeat](a-signed-heartbeat.md#a-reset-shows) shows some resets, but not a drive's own trip, nor any at a device with one connection.

We had called the rest a limit, since to drop such starts loses one on a single fault. [A second reader](a-second-reading-of-the-redesigns.md#limits) disagreed: a motor that stays off, with an alarm, is the safer mistake.

## The choice

No command explains a motor that reads as off while its start is in doubt. Control then finds it stopped, and trips it, as after a single gateway's crash. Two rules keep that from costing more than it must:

- **The reading is from after the last permit,** and after the time that the device may take to show a write. A spare that is called reads while its partner may still write, and an earlier reading would stop a motor that has just come on.
- **A living writer ends the doubt.** Its report names the last command at which a device took a motor's start. One from after the permit's end that names an earlier command shows that there was none. So a writer that is deaf, or has lost the device, costs no start.

| Option | Verdict |
|---|---|
| Trip on every start that has no receipt | A deaf writer is sent commands for 0.6 s, and each start in that time would trip |
| Believe any living writer | One whose device resets just after acknowledging the start says only that it has lost the device. 4 rounds of 12 started the motor twice |
| Go by another output that still runs | That rules out a watchdog, and not a drive that trips by itself |
| Mark the heartbeat that goes before a start | The mark must stand until the holder has a receipt, so it would condemn other starts too. It needs a register that can be read, and the sequence has no bit to spare |
| **Doubt, unless the writer denies it** | One field in a pair's report |

## A wrong guess

The first story of a living writer passed with the new field ignored. Its cut healed so soon that a late receipt confirmed the start. It needs a cut that outlasts the switch.

## What it costs

A start that was on its way as the writer died ends in a trip, though it never left. On a healthy network that moment is about a round trip and a write in each start.
A switch in that moment waits for one more reading: about two cycles, or 1.2 s at a device that is slow to show writes.

## What is left

A write that its device never acknowledges counts as not made, if its gateway lives to say so and then reads the motor as off. A single gateway does the same, or one lost packet would cost a start. A cleared heartbeat still shows that reset to a new writer.
