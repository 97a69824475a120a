# One verdict for each device

Code: `crates/line/src/driver/pair/outputs.rs`, `has_tripped`.

## The problem

An idle rack reads just as a tripped one does. An outside test found four ways in which a switch took the one for the other, and tripped an idle pump or latched a loop.
The holder judged all of a pair's devices together, and stopped counting any command as written while the writer lacked one of them. A new writer's link gave a verdict of its own, without knowing its partner's last command.

## The rule

Until a new writer has written a device, the holder alone judges its stops, and for that device alone. It has tripped only if:

- no command was written for its own `watchdog_ms`; or
- an output is off that every command which could stand there had on.

For an output that a writer has lost, the commands that could stand there begin with the last that it surely took.
The link overrules that only by what it has seen and the holder cannot know: a cleared heartbeat, or a switch that ran and has gone off.

## Options

| Option | Verdict |
|---|---|
| Each receipt carries every device's last acknowledged command | Exact, but it adds bytes for each device to every cycle. A scan's list of lost outputs already says where a device stopped following |
| The holder guesses which devices a new writer has yet to see, from those that were lost at its call | So it was. It missed a device that was in reach, and whose first command had been voided. The scan now says which readings are inherited |
| Leave motors to the holder too | A start that landed unacknowledged, and that the spare saw running before a reset, would be made again. The link keeps that verdict |
| Count a rack as starved once it has been lost for its watchdog's time | Dropped before it was built. A writer that regains an idle rack does not do so, and nothing there could start again |
| One function for single gateways too | Not done. A gateway knows its own writes, and judges those in `watchdog_has_tripped` |

## What remains

The simulator still has a stand-in for the Modbus driver, and its file has no map, so the holder sees its two devices as one. The driver keeps time by the host's clock and runs on Tokio's sockets, and was not moved onto a virtual one.
The verdict has unit tests, and the link is tested against scripted racks.
