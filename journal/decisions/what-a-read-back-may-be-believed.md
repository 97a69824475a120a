# What a read-back may be believed

**The problem.** Control goes on from where a device has its outputs, and any number was taken for a position. On real processes:

- An output that read 0xFFFF until its first write was clamped to 100%. A shut valve opened to 99.97%, on a `healthy` line.
- On a coupler whose output addresses read the inputs, a valve that had been put at 10% went to the flow's 62% at a new connection.
- One output that could not be read made the device `silent`, and all its sensors `bad`.
- 0x7FFF on a card that counts to 32000 read 102.4, `good`. A count of 123456789 read 123456792, `good`.

**One decoder.** Sensors and outputs now share it, and it gives a value or none. It also takes the signed ends for faults in an unsigned channel, since `u16` is the default and such cards never count below 0.

**No value is not the safe value.** The easy fix was to decode a fault code as the safe value. Then it would confirm a stop, make a dose `done`, and cancel a safe write that was still owed.
So control goes on from the safe value, but the output is written, and nothing is confirmed. The cost: a device that reads 0 for "off" in a range of 4000 to 20000, after it has been *given* 4000, now has its stops doubted.

**An output that did not show its last write** is not believed at a read-back, unless it reads as off, which starts nothing.

| Option, weighed by reasoning | Why not |
|---|---|
| Distrust it once it has been stuck for 2 s | A connection that is lost sooner still moves the valve |
| Always keep what it was given | After a long outage its watchdog may have tripped unseen, and the valve would open again |
| **Keep that after a short outage, and go to the safe value after a long one** | A slow valve that is still travelling after such an outage goes there too |
| Write a test value at the start, to see whether it reads back | That is a move that nobody asked for |

So a *starting* gateway still believes a coupler, and the guide warns of it. So does one whose last reading happened to agree.
A restless input also passed for a slow valve, since any movement counted. Now only coming nearer does.

**Counters.** Readings are `f32` in scans, in the stream of displayed values and in control. Doubling them would double the largest traffic of a line for a few totalizers. So `baton check` refuses a wide
whole number whose steps are 0.001 units or more and finer than an `f32` at the end of its span. Refusing every wide range would have refused analogue values that fill 32 bits, which lose nothing that matters.

**Tests.** `crates/devices/tests/field/{numbers,outputs}.rs`, and `crates/model/tests/devices.rs`.
