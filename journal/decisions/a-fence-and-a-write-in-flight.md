# A fence and a write in flight

With the simulated plant, a command has moved its valves by the time the gateway looks at the next message. The lease plane quietly
relied on that. `Io::is_settled` existed from the first day, and a review noticed that nothing called it. With Modbus a write takes
from a millisecond to a timeout, and a trial of the library had already shown one being applied *after* its timeout.

## What had to wait

The order of writes at one device was never the problem: they share a connection. The problem is that a gateway's *shown* fence releases
the voters' promises, after which the successor moves valves at **every** gateway. So the question is when the fence may be shown.

| Option | |
|---|---|
| At once, as before | Epoch 8 can still move a valve at g1 after epoch 17 has moved one at g2 |
| When the device has answered, however long that takes | Safe against late writes too. But one dead rack would then hold up takeovers and tokens for the whole line. A timed-out write never gets an answer |
| **When the write has been answered, or its connection reset** | Chosen. The wait is bounded by the timeout. What remains is a request already inside the device |
| Send the epoch, and have the device check it | The only complete answer, and no ordinary device can |

These were weighed by argument, and only the third was built. The gate keeps one more value, the fence under which the unsettled write was
accepted, and shows that. The real fence still rises at once.

Expiry needed a rule of its own, because nobody tells the voters anything on that path: a request leaves only if its whole timeout fits in the
window. That is why `baton check` ties the timeout to the lease. The deadline crosses threads as a pair of raw clock readings, since each thread's
`LocalTime` is a sum of its own.

An ordinary `close` would have undone all this, because the kernel goes on retransmitting what was written. Hence a linger of zero. `TCP_USER_TIMEOUT`
is there for a frozen gateway: `a_write_that_the_network_loses_is_not_sent_on_for_a_gateway_that_is_frozen`.

## The safe state is not a command

The first design had one effect, "move all the actuators", for commands and for the safe state alike. Thinking through "a queued write must not leave
after its window closed" broke it. The safe state *must* leave after the window has closed, and its vector carried the last commanded values of the
actuators that hold: exactly the values that had just been withdrawn. So the gateway's own moves are a separate effect, `Retreat`, which names only
the actuators concerned and needs no permit.

That opened the next hole. If a command replaced a pending retreat and was then withdrawn, a dose would never end. So a command drops only the
retreats that it contradicts.

## Reading back is not only for the start

Waiting for every device before starting would let one dead rack keep a gateway down. And a device that returns has the same problem as one at
start: its watchdog may have moved its outputs. So there is one mechanism, a `Finding`, and control resumes from it as a new holder does. A command computed
from the scan before the finding would put the old values back, so its outputs are ignored.

## Do the stories notice?

Each rule was removed in turn, against `checks/sim/tests/simulation/stories/devices.rs`.

| Removed | Stories that fail |
|---|---|
| Hiding the fence | 2 |
| Not co-signing meanwhile | 1 |
| Ignoring the outdated command | 1 |
| Rejecting commands meanwhile | none: an honest holder sends none until it sees its fence. It stays, since the gate trusts no holder |
| Starting the complaints afresh when the fence is shown | none. It only guards against a needless second takeover |

The devices of the simulator's seeds are always settled, so they show only that nothing else changed. A [later review](late-reviews.md) gave the last two rows
their stories, and found two holes in the retreats.

## What it costs

One gateway with 1,000 sensors and 100 loops; ten requests a cycle to a `pymodbus` device on loopback. Two runs of 20 s each, on a machine with a
load of over 40, so the tails are rough. The script was not kept; [a later measurement](a-whole-line-over-modbus.md) can be repeated.

| | Simulated | Modbus |
|---|---|---|
| Modbus thread, % of a core | | 0.50, 0.44 |
| Drive thread, % of a core | 0.29, 0.31 | 0.32, 0.29 |
| Private memory, kB | 880, 880 | 1,088, 1,080 |
| Scan to accepted command, median ms | 0.40, 0.34 | 0.37, 0.33 |
| Accepted command to the device, median and p99 ms | | 0.63 and 3.4, 0.67 and 3.2 |
