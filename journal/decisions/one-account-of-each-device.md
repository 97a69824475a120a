# One account of each device

## The problem

Outside tests of pairs found seventeen bugs, and most had one root. A gateway told the holder three numbers: how many devices it could not use. So two different devices looked alike,
a device that had not been tried looked sound, and a gateway forgot a refusal as soon as it stood down. The holder made up for that with one doubling timer for all devices,
which a slow refusal reset, and which put off the switch that another device needed.

## The design

- **The link says what its requests have shown** (`devices/src/modbus/link/access.rs`): for writes, for the reads that control needs, and for displays, whether they are proven, untried, failed in part or failed.
- **The gateway remembers what a spare cannot try** (`line/src/gateway/pair/accounting.rs`), and states its account to every copy and to its partner.
- **Everybody compares the same two accounts** (`model/src/account.rs`). A forced switch needs less to fail in sum, which cannot go round in a circle. A planned one, `SYS-SPARE` and a machine's loss ask whether any one device would do worse. A drain also needs nothing to be untried.
- **A device's only connection is leased.** Each word of the holder's that wants the gateway at its devices renews that for half a lease, and the link hangs up by its own timer.

Nothing here bears on who may write. Permits and leases are unchanged, so their models are too. What can go wrong is that switching never ends, or ends in the wrong place,
and `stories/pairs/devices.rs` enumerates that on the code that ships: 81 ways for two racks to serve two gateways, with and without `one_connection`.

That left out devices that are mended, and [one such stayed dark](../bugs/a-short-stall-darkens-a-rack-for-15-s.md). So the model `accounts` now lets two devices change four times, with news late in any order.
In 3.8 million states, switching always ends, and at the better gateway, as far as anything but a switch can show. Without the fix it finds that bug in ten steps.
We first guessed at nine switches between two changes, and it found ten: a turn can end on old news before its writer has tried anything. That makes no circle, so a rule against it, which we had written, was dropped.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Where the account travels | In every report | Every scan, beacon and receipt would need a second form for the upgrade |
| | The three numbers as 48 bits | Exact only up to sixteen devices |
| | **A message of its own** | It can be lost. So a copy uses it only if its sum is the report's, and otherwise goes by the sums, as a line on protocol 14 does |
| Who remembers a failed write | The holder | A takeover forgets it, and the other copies' alarms never know it |
| | **The gateway** | Its sums then have it too, so switching ends on protocol 14 as well. A restart forgets it, which gives operators a way to ask for another try |
| For how long | Until a write works | A spare makes none, so one passing refusal would leave `SYS-SPARE` standing for good |
| | **15 s, and four times as long each time** | A rack that refuses both is tried at 0, 15, 30 and 75 s, and never during a dose. The wait is for that device alone, and ends when the writer sees it change |
| Who takes an only connection | Only a gateway with a permit | The first command needs a reading from before it |
| | **Whomever the holder calls** | A called spare may get in while the writer reconnects. It is then the better gateway, or is sent away again |

## Devices that are slow to show a write

The link allowed a second for that in one place, and the holder a cycle in another. A read-back allowed nothing. All three now go by `SHOWN_WITHIN`.
The link keeps the values that its writes have replaced in the last second, and drops each once a later one has shown. So a pump that was seen to run and then reads off is believed at once.

At first the holder allowed the second for every reading. The simulator's seed 2469 then had a watchdog shut a valve twice in a second, and the new writer open it again.
So the account also says whether a device has shown its last move at once. If it has, an output at its safe value is believed as it was before.

## What it costs

- Protocol 15 has a message more. A healthy paired gateway sends it once a second to each copy and to its partner.
- A device that refuses a single write of the writer's brings a switch, and `SYS-SPARE` for 15 s.
- A spare reads all of a device that has failed any read, where it read one register.
- The sensors of a `one_connection` device are bad while the line has no holder.
- A rack that resets within a second of a start, with nothing else running, looks like one that is slow, unless it has been seen to be quick. After a switch in that second, the start is written once more.
