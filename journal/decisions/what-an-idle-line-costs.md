# What an idle line costs

Sixty lines took 9.2 cores and 2,190 MiB, and 15.4 cores and 3,400 MiB with pairs. The aims were 0.4 times the CPU of 0.1.0 (0.5 with pairs), 700 MiB, and for each line and second
1,000 context switches and 800 datagrams. This is about the work that needs no client. **Every aim is missed by far:** a line still takes about the CPU of 0.1.0, with 2,000 switches and 1,600 datagrams.

CPU is in ms for each line and second, under the standard load. Multiply by 0.06 for cores at 60 lines. Whatever is compared ran at the same moment, each in a network of its own.

## The bottleneck

The profile is flat. A gateway's wake-up costs about 100 µs, of which two fifths are the kernel's, mostly in switching, waking and sending. Functions that do next to nothing, such as
the look at each link's deadline, show at 0.5% because they are the first to touch their memory. We infer cold caches; the machines have no counters.
Only Modbus had real hot spots.

## The build

Ten builds ran together on 32 EPYC cores, six mixed lines each. Of three runs **only one was quiet.** In the second the host withheld 11 cores on average, and in the first 18, which made it useless.
The builds were made together too, so their times compare but are too long. All but 0.1.0 have the changes of the next section.

| Build | Quiet run | Disturbed run | Build: CPU, s | By the clock |
|---|---|---|---|---|
| 0.1.0 | 180 | 250 | | |
| `release` as it was: busy crates at level 2, no LTO | 190 | 264 | 840 | 244 |
| **The same with thin LTO** | 184 | 262 | 1,050 | 301 |
| The same with fat LTO | 181 | 247 | 970 | 476 |
| `dist`: all at level 3, thin LTO | 184 | 260 | 1,180 | 294 |
| The same with fat LTO | 179 | 251 | 1,085 | 483 |
| **`dist`, trained on running plants** | **166** | **234** | 2,077 | 473 |

Builds that hardly differ were 2% apart, so LTO's 3 to 5% is small beside the noise, though every such build showed it. Fat LTO doubles the wait for a first build, so `release` takes thin.

Training gains 13%, and costs a process 0.25 MiB. The package has it. `cargo build --release` cannot: a stored profile names functions by hashes that change with the compiler and with any dependency.

On paired lines, in one disturbed run, the `modbus` thread took 51 to 55 in the three builds that left `tokio-modbus` at level `z`, and 40 to 42 in those of `dist`. So that crate and `byteorder` joined the busy ones,
as did `baton-logic`, which was missing. That exact `release` has not been measured.

## What helped in the code

These are dev builds on a machine with a load of 100 to 300, one to three lines each, once. The same program varied by 3% in all, and by about 1 ms in a thread.

| Change | Gain |
|---|---|
| A device's sensors are runs. Each had a channel of 56 bytes, kept twice, and a poll searched them for each changed word. Checking the file also spelled out every sensor's name for good. Outputs are found by position, not in a tree | Paired: the `modbus` thread from 38 to 26, and a line's gateways from 39 MiB to 26. That is 770 MiB in a plant |
| One `recvmmsg` empties a socket, an eventfd is not read, settled links are not visited, and messages share a buffer | An idle line made 1,800 reads a second, of which 730 found nothing. It now needs about one call for each of those 730. The CPU gained is at most 2%, within the noise, and we did not measure the four apart |

## What the periodic work costs

Each was switched off in turn, which bounds any remedy.

| Without | Plain, of 153 | Paired on two networks, of 217 | Datagrams saved: plain, paired |
|---|---|---|---|
| The point plane's pings | 143 | 207 | 170, 500 |
| The lease plane's, and the siblings' | 147 | 212 | 120, 500 |
| Any check of a signature | 147 | 222 | |

Most of a ping's cost is the wake-up at a port that nothing else uses, so ordinary traffic could replace only the cheap ones. Rarer pings would no longer name a blocked port within 2 s.

By the profile, signatures are about 2% of a plain line. A gateway could take the holder's sealed datagram in place of its signature, which is a third to a half of the checks. But then a gateway's stolen key would stand in for
one voter's, at that gateway. That is not worth 1%.

## What did not help

The first two are in the history, as "Try huge pages for code, and pings in rounds".

- **Code in huge pages.** The first run gained 4%, and I believed it. Three more on that machine gained nothing, and the quiet run took 184 with them and 181 without. They were ahead in the disturbed runs. They also cost nine bits of the program's random address.
- **All copies pinging at one time of day,** so that a node wakes once. The gateways' point threads went from 11.3 to 10.7, and saved 2 on the crowded machine. The whole did not move.
- **mimalloc:** 182 against 184, and 74 MiB a line against 30.
- **One arena** for glibc's allocator: no CPU, and 0.1 to 0.3 MiB a gateway, for a lock that the planes would share. A fixed threshold for trimming saved nothing.
- **Parsing the line on another thread** and keeping a clone, to leave the garbage behind. A gateway grew by 0.3 MiB, since that thread's heap was not trimmed. With trimming it was as before.
- **Ordinary turns for drive threads,** in place of short ones: up to 30% fewer switches there, and more CPU.

## What is left

In the quiet run the copies' point threads and their logs take 126 of 184, their drive threads 22, and the gateways 30. The aim is 72 for all, so tuning the last two cannot reach it.
A plain gateway has 2.3 MiB of its own: 0.4 of relocated tables, 0.4 for the whole line's catalog and blocks, which only a revision needs, and 0.5 for its drive thread.
