# Fuzzing at speed

## The problem
The targets for messages ran about 74 cases a second, because each built a line and ran it for four simulated seconds or more. No case had to write after its forgery, so a poisoned value
went unseen. HTTP, Modbus and the gateways' logs had no target. And the targets lay outside the workspace, where one of them had stopped compiling.

## A warm line for every case
| Option | |
|---|---|
| Go on with one line from case to case | A failure could not be replayed from its case |
| Fork for each case | libFuzzer's counters would stay in the child |
| `Clone` on the whole simulator | Every type of four crates, and a boxed notary, would have to keep it up for one test |
| **Copy its memory** | Chosen |

`checks/fuzz/src/snapshot.rs` builds a line with an allocator that keeps it in one region, and copies that region back before each case. It is the only unsafe code of the targets, and works because the
planes have no I/O and no statics. There are eight snapshots, taken just before the rarer messages are sent: a holder has died, a copy is about to vote, a token has been presented.
So a case needs only 200 simulated milliseconds.

That gave 531 cases a second on the point plane, and we assumed that the simulator was the rest. A profile showed 54% in libFuzzer's own weighing of rare edges, of which each case touches thousands.
It is switched off. What remains is flat: a quarter in libFuzzer, a tenth in the copy. One unit of code generation for each crate made it no faster.

The HTTP target runs a real line in its own process and talks TCP to it, so hyper, the guard and the handlers are the ones that ship. Its coverage has the other threads' noise in it.

## What they found
| Target | Found | |
|---|---|---|
| point messages | a stream's tick of `u64::MAX` overflowed | in its first two minutes; the decoder now refuses it |
| point messages | a written value that is no number, or is far outside its span, made an output that is no number, and that aborts the holder | after 205,000 cases; each setting is now brought within its span on its way to control. Refusing such values on the wire would leave a copy whose disk has one unable to help others catch up |
| lease messages | after the last round of a generation, a candidate drew the epoch of a token, which an assertion forbids | after 363,000 cases on the first code that had that assertion; that round is now skipped |
| lease messages | a forged state of cycle `u64::MAX` overflowed a display's tick | after 191,000 cases on the first code with committed states; it now saturates |
| disks | a fault of the target: two lives had one id, so a write had the version of a doctored record | after 2,600 cases |
| Modbus, HTTP | only faults of the targets themselves: timers that Tokio had no chance to free, and a SIGPIPE | |

## After protocol 8 and format 5
Every target ran for about ten minutes before eras came, which found [one bug](../bugs/a-made-up-answer-ends-a-copy.md). These ran again as the messages and files went on changing, and found nothing.
The last two minutes of the first four were on code that had eras, deflated patches and the enquiries of held-up writes.

| Target | Minutes | Cases |
|---|---|---|
| `lease_messages` | 14 | 722,912 |
| `point_messages` | 14 | 664,488 |
| `disks` | 14 | 15,065,996 |
| `gateway_logs` | 14 | 8,262,289 |
| `datagrams` | 9 | 1,530,681 |
| `tokens` | 5 | 4,200,521 |
| `configuration` | 4 | 551,416 |
| `http` | 4 | 727,563 |
| `keys` | 4 | 1,726,725 |

## After protocol 9 and format 6
The targets for messages have five more scenes: scans in pieces, a refill, a state that is handed on, an outline and a look. Each is rehearsed first, and fails unless it leads up to its message.
The log that `disks` doctors now has an inherited setting. These short runs found nothing.

| Target | Minutes, over all cores | Cases |
|---|---|---|
| `lease_messages` | 16 | 413,099 |
| `point_messages` | 16 | 396,765 |
| `disks` | 2 | 2,658,450 |

[The guide](../../docs/security.md#checks) has the totals of the full runs. All figures here are from a machine that was shared, and usually had more threads running than cores.

## Later runs

A shorter run found [one bug](../bugs/a-made-up-answer-ends-a-copy.md), which is fixed. For 0.2.0, the new target `programs` found nothing in 2.8 million cases. In an earlier release, `mqtt`, `opc_ua_channel` and `opc_ua_services` found nothing in 147, 30 and 14 million.
