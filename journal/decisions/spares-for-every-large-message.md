# Spares for every large message

## The problem
`baton check` accepted gateways whose commands could not arrive.

| One gateway with | Showed | Cause |
|---|---|---|
| 3,000 PID loops, at 10% loss | Gaps of 5 to 6 s, and 4 to 7 safe states in 45 s | A command of dozens of datagrams was lost with any one. [Scans had spares](../bugs/a-large-scan-is-lost.md), by three messages of their own. Commands had none |
| 6,000 loops, or 4,800 after a recipe, and no fault | Nothing was computed | A patch of over 48 KiB was staged as a snapshot, and the next cycle's patch to that was as large, for ever. The transport's limit had long been 144 KiB |

There were three ways to carry something large: fragments, pieces with a hand-written code, and acknowledged pieces.

## The options
| Option | Verdict |
|---|---|
| Cut commands into pieces as scans were | A fourth and a fifth message, and the next large message would be forgotten too |
| Send scans and commands by the acknowledged transport | One way in all, but a repair takes a round trip and a window takes many, and a command is worthless after a cycle. For scans [it was tried](../bugs/a-large-scan-is-lost.md), and was late |
| Spares always | No state, and a quarter more on every healthy link. Earlier, spares on a nearly full link had doubled its gaps |
| **Spares in the session, for any message of four fragments or more, while its receiver wants them** | Chosen. Nothing above `wire` knows of it |

So there are two ways, for two needs: what is of use only now goes at once with spares, and what must arrive in the end is acknowledged.

The wish is one bit of every header, taken from the counter. It needs no clock: a receiver wants spares until 8 messages in a row have come whole, or 30 after a loss.
Starting with spares matters, since the first large messages of a link are a takeover's. A loss of more than the spares make up for is a burst or a full queue, and does not count.
The simulator uses the same `Reassembly`, where it had a copy of the rules.

The code is `reed-solomon-simd`. Its fast engines fill a table of 8 MiB in each process that ever meets a large message, and would do so on a drive thread. Its plain engine needs 0.5 MiB.

## The limit
A message may now have 200 fragments, which with 50 spares is what one byte can number. `check` refuses a gateway whose blocks could change more than 200,000 bytes in a cycle,
and a constant assertion holds that, a surge of trips and the rest of a command to the transport's limit. The bound takes five bytes for each word that can move, and real commands are about a third of it.
To judge by the usual size would accept more, but the day on which every loop moves is the day on which it matters.

## What it does
| Longest gap | Before | Now |
|---|--:|--:|
| Real processes, 3,000 loops, 45 s at 10% loss | 5 to 6 s | 216 ms, with no safe state |
| Real processes, 6,000 loops, no fault | no output | 116 ms |
| Simulated, 6,000 loops at 10% loss, through a recipe of 3,000 setpoints | | 116 ms |
| The same when the holder is killed | | 216 ms |

Each is one run, the real ones on a busy host. The two changes gain apart: the first row needs only the spares, and the second only the limit.
The test is `stories/large_commands.rs`. The stories of large scans pass unchanged.

## What remains
When loss begins on a quiet network, three large messages pass before spares do. That cost one takeover in each of the runs above.
