# Racks as processes

Only a device can say whether two gateways wrote to it at once, and a gateway's log can show a cycle that never arrived. So a paired plant needs devices that are processes and keep a log.
Sixty lines have 240 of them, and each is polled for about 11,000 sensors ten times a second. An earlier, unreleased attempt (commit 2be540f5) had such a rack, on a rewritten Modbus client that lacked every later fix.

## What a poll costs

One line under the standard load, with single gateways. The three runs of 10 s went side by side, on a machine that was busy with other work, so compare them only with each other. The first is a release build, and the others are test builds.

| | Gateways, % of a core | Racks | Nodes' memory, MiB | Writes at the racks |
|---|---|---|---|---|
| 0.1.0, `--modbus`, with the racks inside the benchmark | 11.6 | about 4.5 | 53 | 7,654 |
| Now, `--modbus` | 6.8 | 1.2 | 43 | 2,107 |
| Now, gateways that simulate | 2.6 | | 34 | |

Four changes make the difference. They were not timed one by one; each has its own count.

| Change | By itself |
|---|---|
| A poll's reads leave together (`reads_at_once`) | One round trip for 85 |
| The generated map keeps loops' outputs together, in one register each | Three writes a cycle, heartbeat included, for about eleven |
| Only words that have changed are decoded | About 125 values a cycle for 11,000 |
| A node forgets the channels of sensors that it never reads | About 2.5 MB in each copy, and 1.9 in each gateway |

A profile of what is left has no entry over 7%. The Modbus thread takes 1.4 ms a cycle, mostly in looking up channels and outputs in cold memory.
With pairs, a line's eight gateways took 9.3%, so a spare costs about 0.6% where the earlier attempt's cost as much as a writer.

| Option | Why not |
|---|---|
| Poll the monitoring sensors once a second | Their changes would merge, and the load would no longer be the standard one |
| Frame every request ourselves, as the earlier attempt did | `tokio-modbus` still makes every write and every single read, and decodes all answers. Only the twelve bytes of a read that leaves with others are ours |
| Build the rack on that library's server | It sends each answer by itself. And the tests need a rack that garbles a byte or hangs up, which had led to three hand-written ones. They now share this one |

## What the audit asks of a rack's log

It does not trust the gateways' turns. A change of writer is sound if the new writer's last logged command is later than the old one's, which catches a late write and any write by the spare, a heartbeat too.
Two gateways that are both commanded would pass that, so three changes in 150 ms fail as well.

A cycle has arrived only when the writes have left every output at its value. That found [a lost cycle](a-pairs-devices.md#a-fence-in-the-middle-of-a-command) in the first run,
at a moment when the gateway's log showed 100 ms and the rack had been sent a heartbeat.

## Four copies on three machines

One machine must have two of the four, and the other two are no majority. `init --paired` lays them out all the same, with the two at home, so that both gateways' machines are left for a token, and `baton check` warns.

## What the racks saw

`baton bench --paired`, in test builds, on a machine with no idle core. Gaps are the median and the worst, in milliseconds. Every audit was clean, with no motor stopped and no watchdog tripped.

| Lines | A sleeping thread woke up to | A writer | A machine | A network |
|---|---|---|---|---|
| 3 | 29 ms late | 166, 171 | 171 to 176, 207 | 131 to 137, 154 |
| 18 | 94 ms late | 174, 204 | 114 to 210, 394 | 133, 202 |
| 3 | 107 ms late | 130 to 259, 286 | 171 to 188, 304 | 125 to 140, 154 |
| 3, in a burst | 102 ms late | | 185, 235 | |
| 3, in a burst | 270 ms late | | 340, 663 | |
| 3, congested | 476 ms late | 397 to 974, 1,054 | 823 to 855, 1,098 | |

Patience follows the last minute's lateness, so a starved machine lengthens the gaps for a minute after. These say that the mechanism works, and not how fast it is. All were before the rescan of [a torn command](a-pairs-devices.md).
One more run is left out: another plant used up the machine's memory, and everything stood for 3 s.

Two drills failed once each on that machine. In `pair-networks` the holder answered 87 ms late and was replaced, with a gap of 191 ms. In a random one, a pair that had to start approximately got only `hold`s for 2 s;
that was before the ordered log, and the same seed has passed since. Neither cause was proved.
