# Large messages on a network that loses datagrams

*Partly replaced by [loss judged by order](a-queue-keeps-the-order.md): its timer, and its fixed window.*

**Problem.** A batch was one message of up to 47 datagrams, and was lost with any one of them. At 10% loss a recipe of 2,400 points, which is 21
datagrams, arrives once in nine tries, and one of 5,000 once in 90. Each retry sent all of it again, to every copy. Every helper then wrote it back,
whole, to every other. And a pending batch was one record of every snapshot, so the chunk that held it was as unlikely to arrive: a new holder, which
asked for such a snapshot before it computed, could wait for a minute. No check noticed, because the simulator lost whole messages and wrote three points at a time.

## Options

All were weighed on paper, and only the last was built.

| | Why not |
|---|---|
| Cut a batch into small batches, and commit them together | Each kind of large message would need its own pieces, timers and bounds. Snapshots already had one such set, and the next thing to be large is a line's file |
| Repair fragments inside `Endpoint` | The protocols above repeat themselves until they are answered, and the endpoint cannot tell a repeat from a new message. The simulator does not run it either, so its bugs would show only on real sockets |
| Error-correcting codes | A spell of loss on the congested network lasts 50 ms, and takes a whole burst of datagrams together with its parity |
| TCP or QUIC beside UDP | A second transport with its own keys and threads, which the simulator cannot run, and which grows until it fills the queue that the leases share |
| **A courier:** a machine without I/O, in `wire`, whose packets ride in a plane's own messages | |

## The courier

The sender cuts a message into pieces of 1 kB. Each receipt says which have come, and repeats the last few, so a lost receipt costs nothing.
A piece without one is sent again after twice the round trip.

- **The window is fixed:** eight pieces for the whole node, and one for each peer. It cannot overflow even a single line's queue on the congested network,
  and it needs no estimate of anything. A window that grows was rejected because it finds its limit by losing the leases' datagrams.
  The price is one round trip for every 9 kB. That is nothing in a plant, but on a clean link of 200 ms the largest batch no longer gets to two helpers in time.
- **Shortest first.** A small snapshot does not wait for a recipe, and a recipe for four copies reaches the first two before the others have begun, which is all that a majority needs.
- **A message has a subject.** To send it again while it is on its way, or within a second of its arrival, does nothing.

Snapshots now go by courier too, and their own chunks, window and cache are gone.

## Sending it once

A reliable carrier alone would still have delivered a recipe many times: in each retry after a lost acknowledgement, in each write-back, and in the snapshot that every
copy pulls from every other whenever their digests differ, which under load and loss is all the time. So a large batch is sent whole only when it is first proposed, and after that is named by its version.
A copy that lacks it asks. A pull names the large batches that its asker has, and the snapshot leaves them out, pending or saved. While something large is arriving, a copy does not
ask anybody else for what it seems to lack.

## Figures

`cargo test -p baton-sim survey_of_recipes -- --ignored --nocapture`: 300 seeds for each cell, on lines of three, four and five copies that have no other load. Every one of the 3,600 writes was saved.

| Simulated ms to "saved", median and p99 | 1 point | 2,400 | 5,000 |
|---|--:|--:|--:|
| healthy | 3, 3 | 3, 4 | 4, 5 |
| busy | 49, 107 | 123, 187 | 208, 297 |
| lossy | 3, 51 | 25, 51 | 44, 101 |
| congested | 188, 491 | 442, 944 | 706, 1,201 |

The congested network there is a share of a queue for 60 lines. Only the window of eight was measured. The stories beside the survey hold each copy's share of the traffic under twice the batch's size,
and have ten of the largest batches in a row cost no cycle on a link of 290 kB/s. Four of them fail if batches are sent whole again.

On real processes, `baton bench --lines 3 --copies mixed --case power-cut --rounds 4 --recipe-in-flight --network …`, once each, on a machine with no core to spare, and before takeovers stopped waiting for the point plane:

| | Recipes saved | Median and worst, with the client's retries after a power cut | Worst gap in 12 failures |
|---|---|---|---|
| lossy | 14 of 14 | 116 ms, 2.6 s | 399 ms |
| congested | 14 of 14 | 980 ms, 3.4 s | 1,043 ms |

## Review

"Shortest first" could starve a long message. The oldest was meant always to move, but did so only when *nothing* was in flight to its peer. Behind ten recipes a second on a round trip of 80 ms,
a snapshot of 100 kB had not arrived after 20 s, so a starting copy would not have caught up. The oldest now always has a piece of its own in flight.

## What remains

A copy that had been cut off pulled from all its peers at once when it returned. It now [pulls from one at a time](../bugs/a-lagging-copy-gets-a-recipe-from-every-peer.md).
