# A gateway keeps silent until it is confirmed

*The two signs of another writer are replaced by [a signed heartbeat](a-signed-heartbeat.md).*

**Choice.** A gateway that is not confirmed writes only what brings an output to rest. It gives that up only on evidence that a device cannot give by itself.

A heartbeat, the end of a dose and the safe state take no command. A gateway that heard no copy [trusted its map after a wait](which-revision-a-node-trusts.md), and then wrote all three for ever: beside its successor, or to addresses that a revision had given other uses.

## The rule

| A gateway is | When | It then |
|---|---|---|
| confirmed | for two holds after a command, or after every copy, or a majority that may vote, has named no later revision to its start | does all that it did before |
| unconfirmed | otherwise, if it has a disk or a log | reads its devices, and writes no heartbeat. When a dose's end or the safe state is due, it writes only outputs that it does not read there |
| unfounded | if it is blank, knows of a later revision, or has had its farewell | sends its devices nothing |

An unconfirmed link looks at its device in every round. It writes only after three of them, or six if it has just woken, or one if its last life was commanded under two holds ago.
A heartbeat that cannot be read counts as none. A write that does not show is repeated after 0.5 s, and then at doubling intervals. Two things show another writer:

- The heartbeat rises four times in a row, at between a quarter and four times one a cycle. Nothing is written while such a run may be under way.
- Four writes to one output show within 2%, and each is undone by over 5%. An outage begins that count again, and so does a jump after a hold's rest, as by a hand or a reset. A slow loop's creep does not. The link reads straight after each write, to see it before a successor's next. Every other output must have had its safe value first.

The link then hangs up until it is confirmed, since even reads can feed a watchdog or take an only connection.
A heartbeat that reads as the link left it shows the opposite. So through a long outage a running gateway goes on feeding such a device, and no latching watchdog trips.

The model is `silence`. Each of its six rules has a story in which leaving it out breaks a guarantee.

## The first design, which failed

It noted on disk which outputs were at rest, and wrote each of the others once. A heartbeat that changed twice, an output that left its rest and a stop that never showed each counted as another writer.
Its model passed, because only gateways moved its output. An outside test then found five ordinary devices that it left running, and that 0.2.0 had stopped: a slow valve, a noisy one, a rack that resets, and heartbeats that are write-only or counted down.

The mistake was to ask "did I do this?", where the question is "could the device have?". The note on disk has the same flaw: a reset or a hand moves an output while the gateway is off. So it went too, with its syncs.
The model now has such moves, and `no_ordinary_device_is_left_running` tries twenty kinds of device, with and without a heartbeat.

## Options

| Option | Why not |
|---|---|
| Write nothing until confirmed | A pump that a crash left on would run until the copies are back, unless its device has a watchdog. The model shows it |
| Owe the safe state only for a few seconds after the last command | The same, after a reboot |
| Go by the log alone | It has what was ordered, and not what a device took. A power cut also loses its end |
| Match each output's exact value | A successor goes on from the values that it finds |
| Take any moving output for a stranger's | A noisy or slow read-back would keep a valve open |
| Neither read nor write until confirmed | Nobody would see the sensors before granting a token, and the survivor's first step would find every device lost |
| Always look for 0.4 s | Built first. A gateway that crashed every 0.4 s never got to shut its pump, and its reads could feed the watchdog |
| Stop after a few writes that never show | A device that is in local mode for a while would keep its pump |
| Give up only the contested output | Each motor that the successor starts would be stopped |
| Any majority confirms | An emptied copy and one that missed the revision are a majority |

## What it costs

- A gateway that starts with no majority no longer feeds heartbeats, so those watchdogs trip. Its safe state was due by then anyway.
- One that wakes from a pause of over two holds gives a device with no heartbeat its safe state half a second later.
- A write-only heartbeat puts off the first write by up to two timeouts.
- Against the first design: with no heartbeat, a replaced gateway also stops what it had left off, and an old map is used wherever it shows something on.

## What remains

A device with **no readable heartbeat**, an output that is on, and no node in reach. In both histories the gateway starts on the same disk, hears nothing, and reads the same registers:

1. Its copies are dead, and the pump has run since it crashed, or was started by hand. It must stop the pump.
2. It was replaced, and its successor runs the pump. It must not.

It stops the pump, and the successor trips that motor. The model breaks one guarantee or the other for such a device. It gives way 3.5 s later to a successor that keeps writing.
A slow loop takes longer to show. One that moves an output at once, after a hold at rest, looks like a hand, and one behind a slow read-back like a stuck valve, which gets ever rarer writes.
An old map is the same choice, on a device that nobody drives.

Two devices do pass for a writer: one that counts its heartbeat register up about once a cycle, and one whose logic or held button undoes four writes. They are left to their watchdogs.
