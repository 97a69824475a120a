# A signed heartbeat

Code: `heartbeat.rs`, `link/silence.rs` and `link/resets.rs` in `crates/devices/src/modbus`. The model is `silence`.

## The problem

[An unconfirmed gateway](a-gateway-keeps-silent.md) guessed at another writer from a counter that rose, or from four writes that were undone. Tests showed each guess wrong both ways:

- A device that counts cycles in its heartbeat register, or whose logic undoes a stop, passed for a writer, and its pump was left running.
- A successor behind a slow read-back undid nothing that showed, so the replaced gateway wrote beside it for ever.

The second sign had grown five thresholds and two exceptions, each for some ordinary device.

## The choice

The heartbeat steps through a fixed permutation of 32,768 places, with a sixteenth bit that alternates. Three strides forward in a row, each no longer than the time allows, show a gateway. Nothing else does. [They may be a second apart](../bugs/a-cached-heartbeat-hides-a-successor.md).
At the usual cycle a stride may be 28 steps, so a random number makes one with a chance of 1 in 2,300, and three with 1 in 10¹⁰. A test runs 50 kinds of counter through their whole range.
Each link begins at a random place, so that two gateways do not take each other's numbers for their own. The count of undone writes is gone.

| The device has | An unconfirmed gateway | Why |
|---|---|---|
| A readable heartbeat | Repeats a stop every five cycles, for as long as no gateway shows | It has proof, so it need not back off |
| None, but `watchdog_ms` | Hangs up, unless its last life was commanded under two holds ago | Its reads would feed the watchdog, and its writes could meet a successor's |
| Neither | Writes at doubling intervals, for a minute from its first reading | Seven writes at most. To write nothing would leave a pump running |

| Option | Why not |
|---|---|
| Refuse a device with neither key | An invented `watchdog_ms` would silence that, and leave a pump running. So it is a warning |
| Leave a write-only heartbeat to its watchdog, stated or not | The same: nothing says that it has one |
| Sign with the line's key | Sixteen bits hold no signature, and a device is no attacker. A gateway of *another* line should show too |
| Accept the old counter as well | That keeps the first bug. A line stops for this upgrade, so only a gateway that was replaced before it could still count |
| Count the minute for each output, from its first write | A motor that the successor starts an hour later would be stopped |

## A register that the device overwrites

At first any reading counted as proof. An outside test had a device clear the register to 0, which hid the successor: a replaced gateway shut its valve 146 times in 80 s, and would never have stopped.
Now one reading outside the sequence makes the gateway blind until it is next confirmed, so it writes as to a device with neither key.
To judge each reading by itself is not enough, since half of all numbers are in the sequence, and a register that toggles or counts would give proof in every other round.
Such a device is not left to its watchdog, since a sound register also reads 0 after a reset, and the outputs should then go to rest at once.
The cost: after such a reset, an output that comes on later than that minute stays on.

## A register that stands still

A device that holds the register at one number of the sequence, such as 1, hid a successor for ever, since that looks like the last beat of a gateway that has died.
Now no reading is proof until the gateway has put a number of its own there and read it back, and only for as long as that stays. It does so once, and only when it would otherwise hold a write back: at the second repeat of a stop, or after the minute.

| Option | Why not |
|---|---|
| Take no still register for proof | A sound device whose logic undoes a stop would again be left running after a minute |
| Test the register while confirmed, and keep the result on disk | A register that ignores reads would cost a connection, and so commands, in ordinary running |
| Test it at once | That feeds the watchdog at each restart, which is what should stop the outputs if the gateway cannot |
| Leave plain numbers such as 1 out of the sequence | It guesses at what devices choose |

The cost: that one write can put a watchdog's trip off by its time, once.

## A reset shows

A pair's new writer finds a motor off whose start nobody has confirmed. If the start never arrived it must be written, and if a reset has stopped it, it must not.
The turn's first request was a read already, and is now of the heartbeat. A 0 there is no gateway's, so the device has been reset, and the motor trips.

That holds only for a register that keeps what is written, so a spare first has to read three numbers of the sequence in a row. It gives up after 30 reads, since a read of that register may feed some watchdog.
To take any 0 for a reset would drop a start at every switch on a device that clears the register itself, or reads it as 0.

## What it costs

- With only `watchdog_ms`, a device's sensors are bad during an outage of over two holds, and its watchdog trips.
- With neither key, a replaced gateway makes up to seven writes beside a successor, where four that showed were enough before. And an output that a hand puts on after the first minute stays on.

## What is left

A reset that leaves the heartbeat alone looks like a start that never arrived. So does any reset at a device with `one_connection`, which a spare does not read. In that doubt [the motor now trips](a-doubtful-start-is-not-repeated.md).
