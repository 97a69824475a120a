# Writes keep a beat

**The choice: while half of a line's copies are on busy hosts, plain writes are saved together, once a cycle.** The log's syncs fall to a third, and its threads' time by two fifths or more. **The aims of a third of the time, and of three times etcd's peak, are missed.**
[Later, only streams waited](only-streams-wait.md).

**The problem.** Of [sixty paired lines' 14.7 cores](where-the-time-goes.md), the copies' point threads took 4.6 and their log threads 1.5, for 50 writes and 10 reads a second on each line.
The profile was flat: the kernel had 35%, and no function of ours 2%. A write cost [five to seven wake-ups and two syncs](who-wakes-for-a-write.md), and a thread that has slept pays for cold caches. So only fewer rounds could gain much.

## The design

The *beat* is each whole 100 ms of the log's clock, which every copy knows from its leader. A follower keeps plain writes until 10 ms before it, and posts them in one datagram that wakes nobody. The leader appends all at the beat.
Each copy's tick moves to its beat, so neither costs a wake-up. A kept write needs no turn of the replica. To the rest of the log all this is a slow network, so no safety rule changed, and no model did.

- **What never waits:** any point that can stop or start something, an action, a confirmed read, control's own writes, a dated or ordered write, and one of over a kilobyte or with under 0.9 s left. Each takes its copy's kept writes along, ahead of itself.
- **A follower that is late,** or whose datagram is lost, repeats it aloud after 20 ms and a timeout.
- **Under 20 commits a second** writes would hardly meet, and over 2,000 they share syncs anyway. Neither is gathered.
- **A client that writes again as soon as it is answered** would be held to ten writes a second. If a copy's writes all come in the first 40 ms after six beats in a row, it gathers nothing for 5 s.

| Other designs | Why not |
|---|---|
| Forward each write at once, and keep it at the leader | Each still costs its copy a turn and a datagram on both networks, which is most of a burst's cost |
| Keep writes in the HTTP server, until a beat of the wall clock | It needs the hosts' clocks to agree, and the simulator would not run it |
| A beat every 50 ms | By arithmetic 18 rounds a second, for 10. That misses the aim for the disk's wear |
| Gather for 5 ms on a quiet host too | By arithmetic a fifth fewer rounds, with no slack left for a p99 of 10 ms |
| Send the third copy only what is committed | It would save two wake-ups of a round's ten. A reader there would then wait for a sync, and a commit for one chosen follower |

So a quiet host still makes two syncs for each write, and no design with that p99 reaches 70 a second there.

## What is a busy host?

Each copy looks once a second. Two looks in a row make it busy, and five under half the limits make it calm.

| Sign | Limit | Why |
|---|---|---|
| Its point thread waits for a core | 0.5 ms a turn, or 100 ms a second | A write passes a dozen turns, so its 10 ms are lost anyway |
| Its syncs are slow | 4 ms | The same |
| Others write to its disk | 48 pages for each of its own syncs, and 4 MB a second | That is about seven lines on one disk, or sixty on three. It is the wear that matters there |

The last is a ratio, because gathering lowers both its sides and so does not end itself. Pressure stall counts would be simpler, but some distributions switch them off, and the unit's sandbox hides them.
On a file system with no device of its own, such as btrfs, only the first two apply.

## What each change gained

Two paired lines on two networks, `dev` builds, for each line and second. Each row ran at the same moment as the build before this work, on a machine at a load of 100 to 300, which makes every host busy. They are single runs.

| | Point threads, ms (switches) | Log threads | Syncs of copies | kB written by copies | A write, median / p99 ms |
|---|--:|--:|--:|--:|--:|
| Before | 99 (549) | 30 (452) | 113 | 710 | 9 / 33 |
| **The beat,** and one turn for a read | 67 (333) | 10 (151) | 40 | 332 | 66 / 133 |
| Before | 97 (567) | 28 (473) | 117 | 748 | 11 / 37 |
| Also routine questions about records wait for ticks, and plain writes skip what orders need | 66 (311) | 9 (143) | 38 | 376 | 71 / 138 |
| Before | 83 (605) | 23 (473) | 116 | 743 | 9 / 50 |
| Also the whole line decides, and the transport's probes and bundles | 57 (308) | 9 (154) | 41 | 298 | 74 / 147 |

With idle cores and a crowded disk, and the other changes of that day, the point threads went from 90 ms (363) to 56 (217), and the log threads from 24 to 9. About 20 of those 56 are spent with no clients at all.
So the beat is all of the gain that these runs can show. In the log's simulator:

| Copies, writes a second | Datagrams | Syncs |
|---|--:|--:|
| 3, 50 | 283 to 125 | 105 to 28 |
| 4, 50 | 507 to 240 | 158 to 41 |
| 5, 50 | 613 to 328 | 164 to 46 |
| 3, 500 | 2,566 to 297 | 968 to 61 |

## A slow disk

Three lines shared three disks that take one sync at a time, in 100 ms. That is the queue of sixty lines at 5 ms.

| Point threads, ms (switches) | Before | After |
|---|--:|--:|
| The beat, and readers that are woken by the sync and no longer look every millisecond | 217 (1,391) | 158 (1,051) |
| One request in the log asks for commits on behalf of all, and a repeat waits as long as every sync takes | 154 (605) | 112 (377) |

Two thirds of the writes still failed until the gateways saved their positions more rarely. With that, six lines at 50 ms failed none, on 0.92 times the cores that they take on a quick disk.
A write then took 0.7 s at the median and 1.6 s at p99, so such a disk leaves little slack.

## Overload

A request that has waited 50 ms is refused once such requests have kept coming for 200 ms. On a crowded core that also held for a copy which emptied its queue at every turn: it refused 15% of a burst that it could have saved.
Now one prompt request ends the spell, as in CoDel. While writes are refused, reads are too, since one costs several writes.

A pause of 200 ms also ended the spell, to pass for a stall. But a starved thread pauses that long all the time, so it refused little, and worked on writes that then ran out of time. After 32 late requests, only a pause of a second does.

These are single runs of a tenfold burst, with all three machines' nodes on one core, which other work shared.

| Lines | Saved a second | Failed | A refusal, median ms | Afterwards |
|---|--:|--:|--:|---|
| 4 | 1,991 | 31 in all | 85 | |
| 5 | 186 | 93% | 2,541 | the benchmark gave up |
| 5, with that rule | 788 | 69% | 1,644 | no write failed |

**So far beyond capacity, a refusal misses its 100 ms.** The point threads then spent 96% of their time waiting for the core, and only they can refuse. A client's time also includes its tries at other copies. Control lost 76 cycles in the last run.

## Wrong guesses

- **That each copy could decide alone.** A trace of every turn showed one copy that found its host calm. Its 17 writes a second each made a round, and the line made 62 syncs for 40.
- **That the mean wait for a core was sign enough.** In a burst, turns became many and short, the mean fell, and the line made 501 syncs a second. With the sum as a second sign it made 89, in a run that was more crowded.
- **That the peak had a culprit.** A write takes about 125 µs of three point threads: 9% to answer by TCP, 9% to send datagrams, 9% in the allocator, and no function of ours 2%. Three times etcd's rate needs about 40.
  That takes another HTTP path and smaller entries, and was not begun.

## What is left

Of a gathering point thread's time, about 30% is HTTP and the checks of a write, 27% sending and receiving, 12% sleeping and waking, and 20% the replica. A round still takes about ten wake-ups.
Dated writes, which the OPC UA and MQTT adapters send, are not gathered: one that waited could be overtaken, and would be refused.
