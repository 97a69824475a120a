# A gateway keeps silent until it is confirmed

**Choice.** A gateway that is not confirmed writes nothing but the end of what it may have left on, once, and only where it sees no other writer.

A heartbeat, the end of a dose and the safe state take no command. A gateway that heard no copy [trusted its map after a wait](which-revision-a-node-trusts.md), and then wrote all three for ever: beside its successor, or to addresses that a revision had given other uses.

## The rule

| A gateway is | When | It then |
|---|---|---|
| confirmed | for two holds after a command, or after every copy, or a majority that may vote, has named no later revision to its start | does all that it did before |
| unconfirmed | otherwise, if it has a disk or a log | reads its devices, and writes no heartbeat. When a dose's end or the safe state is due, it writes only outputs that it has not seen at rest since it last moved them |
| unfounded | if it is blank, knows of a later revision, or has had its farewell | sends its devices nothing |

An unconfirmed link looks at its device in every round. It writes only after three of them, or six if it has just woken, or one if its last life was commanded under two holds ago. A heartbeat that changes twice, or an output that has left its rest, shows another writer, and a stop that never shows counts as one. The link then hangs up until it is confirmed, since even reads can feed a watchdog or take an only connection.
A heartbeat that reads as the link left it shows the opposite. So through a long outage a running gateway goes on feeding such a device, and no latching watchdog trips.

What is at rest is noted in the file `outputs`, beside each command that ends it, and a hold after each stop. The log's last cycle overrules the note, for a crash between the two. With no note, as after 0.2.0, everything may be on.

The model is `silence`. Each of its five rules has a story in which leaving it out breaks a guarantee.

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
| Any majority confirms | An emptied copy and one that missed the revision are a majority |

## What it costs

- A gateway that starts with no majority no longer feeds heartbeats, so those watchdogs trip. Its safe state was due by then anyway.
- One that wakes from a pause of over two holds gives a device with no heartbeat its safe state half a second later.
- An output that a hand or a reset puts on, while no copy confirms the gateway, passes for a successor's, unless the heartbeat is still the gateway's own. That device is then left to its watchdog.
- One small file is synced, off the drive thread, when a real output starts or has rested.

## What remains

A device with **no heartbeat**, an output that the gateway **left on**, and no node in reach. In both histories the gateway starts on the same disk, hears nothing, and reads the same registers:

1. Its copies are dead, and the pump has run since it crashed. It must stop the pump.
2. It was replaced, and its successor runs the pump. It must not.

It stops the pump, once, and the successor trips that motor. The model breaks one guarantee or the other for such a device.
