# Doors for SCADA and historians

*Partly replaced by [programs of their own](doors-of-their-own.md): running inside the copy.*

*This is the first design. The doors have since become [programs of their own](doors-of-their-own.md).*

A plant wants OPC UA and Sparkplug B. Both bring large libraries, and one takes connections from strangers, inside the process that drives the line.
The aim was that a door costs nothing when it is shut, and cannot hurt the line when it is open.

## What they cost
`scripts/measure-adapters` runs `baton bench` five times side by side: two lines of three copies each, the standard load, 20 s. The machine had 32 cores
and a load average near 60 from other work, so **these are rough**, the latencies most of all. One client subscribes at one copy of each line.

| For each line | Copies, % of a core | Memory of all nodes, MiB | Write p50 / p99, ms | Lost cycles |
|---|---|---|---|---|
| No door | 5.8 | 19 | 1.8 / 9.9 | 0 |
| OPC UA, no client | 5.7 | 20 | 1.6 / 9.2 | 0 |
| OPC UA, 5,000 items | 7.1 | 43 | 1.6 / 11.0 | 0 |
| OPC UA, 50,000 items | 15.5 | 113 | 1.8 / 10.2 | 0 |
| MQTT, to Mosquitto | 6.4 | 27 | 1.8 / 10.8 | 0 |

A birth is 2.73 MB, and each second's data 70 kB. With no client OPC UA is free, because the server is built only when the first one connects.

## A shut door was not free
Merely linking the OPC UA library made every process larger, gateways included. A position-independent program relocates its tables of pointers
at each start, and so owns a private copy of them. They grew from 0.4 to 1.7 MB.

| Private memory, kB (test build, doors shut) | A copy | A gateway |
|---|---|---|
| Before the doors | 3,460 | 1,840 |
| With the library linked | 5,240 | 3,270 |
| The same, linked at a fixed address | 3,560 | 1,590 |

Over the 480 processes of 60 lines the difference would be about 800 MB. So the program is linked at a fixed address, and its own code is no longer placed at
random. The standard nodes were under half of the growth, so trimming them would not have done. A second binary would, at the price of a second thing to install.

## Reading, not waiting
The replica can list the points that got a new version. But a point also goes stale by the passing of time, and that is the change an operator most needs to see.
So the doors read and compare, as the HTTP stream does, 2,000 points at a time so that replication gets a turn between.

At first 50,000 items took the copies to 27.7% of a core. Over half of what that added was looking up, ten times a second, whether each steady item still existed in the library.
Steady items now take turns, which gave 15.5%.

## A panic stops a door, not the line
A broken invariant aborts a copy, on purpose. But a packet that makes a decoder panic can be sent to all three copies. A process for each door would contain that best,
and would also contain its memory; it needs a second protocol to the copy and one more thing to supervise, and was not built. Instead the panic hook parks a door's
thread for good and starts another, up to eight in all. The door shares no lock with the planes, so nothing waits for the parked one.

It was needed at once, and for our own code. The flood test changes a few bytes in real requests. In its first run one became an enormous sampling interval, which we added to
a timestamp. The door started afresh; the test failed because its client had been cut off. After the fix, 320 more sessions of such requests found no panic.
An allocation that fails, or a stack that overflows, would still end the copy.

## What the OPC UA library did not do
All were found by reading its source, before any test.

| It | So |
|---|---|
| reports a new status only along with a new value: a steady setpoint never looks stale | an empty value is put between the two. Without it the test of quality fails |
| sets aside a value that comes within the sampling interval, and may never send it | we keep the interval ourselves |
| takes any number of connections, buffers whole messages for strangers, and hides their addresses | a relay in front counts and paces them, from the chunks' headers |
| would make a write that lay in the socket while the copy was frozen | the relay closes every connection after a freeze. Without that the test shows the write being made |
| files every unknown certificate | the newest 64 are kept |
| does not tell us when a subscription expires | we ask it which still exist |
| keeps an index entry for each item of a deleted subscription | the server is replaced after a million |

The last was measured: a client that subscribed to all 50,000 points and left, again and again, took a copy from 69 MB to 225 MB in 19 visits. The replacement brought it to 161 MB, and ten
visits later it stood at 208 MB. The right fix for most of these is in the library.

## One publisher, without an election
The lease already picks one copy, so that one publishes. What remains is a holder that freezes with its connection open. Every copy uses the same MQTT client id, so the broker
ends the old session when the successor arrives, and a copy looks at its lease again just before it signs in. Sparkplug wants `bdSeq` to rise by one with each connection. Copies share
no such counter, so each counts in a range of its own: what matters to a host is that an old death never matches a new birth.

`srad` has a whole edge node, but it brings an old second copy of rustls. We use its payload types and `rumqttc`'s codec, over a connection of our own that has no queue.
Data is always the difference from what was last sent, so a slow broker costs no memory.
