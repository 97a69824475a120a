# One list of records

Each copy used to append what it was asked to change to a text file of its own. An engineer who wanted yesterday's setpoint had to collect three files from three hosts, and still did not have
the old value, the alarms or the takeovers. A lost disk took a third of the story with it. The files could reach 512 MiB a copy, which is 120 GiB for a plant of 240.

The list had to outlive a disk, and could cost a write neither a sync nor a round trip.

## Where to keep it

| Option | Why not |
|---|---|
| In the write's own batch, so that it is saved with it | The only way to lose no record of a saved write. But the point plane keeps each point's last value and no log: a copy that was away fetches the values and never sees the writes between. Refused requests, handovers and alarms in an outage have no batch, and no majority |
| A ring of written points, like the alarm journal | It needs one author and a majority, and holds hundreds of entries |
| In the history processes | A plant of many lines runs without them |
| Each copy keeps its own, and a client merges them | A lost disk still loses records |
| **Each copy writes its own files, and all fetch each other's** | |

A file, or *segment*, is named by a random number that its author draws at each start, and only grows. So two copies that have some of it have the same bytes, and the longer is the better. There is
nothing to agree on, no order and no conflict, and any copy can pass on what it has. A copy that has lost its disk fetches its own old segments like anyone else's. A damaged frame is cut off and fetched again.

The price is a window. A record leaves after its client has been answered, so a copy that dies in that instant leaves a saved write with no record. For a person's change that is the time for two threads
to wake. For a stream of small writes it is up to 3 s. Recipes waited as long at first, until the browser test lost one with its copy.

The exchange asks for one piece at a time, at most every 100 ms, on the socket that wakes nobody. It falls silent while a queue stands in the network. It does not use `ReliableTransport`, whose window is for writes.

A review found that a copy which is still fetching gave its list with no word of the holes. It now says `incomplete` until it has heard every page of some other copy's segments in turn, and lacked nothing on any.

## What every copy sees

Alarms, takeovers and revisions could be recorded by the holder alone. But the interesting ones happen when there is none. So every copy records them under a name that all work out alike, such as the epoch,
and the list shows the first. Only a system alarm has no such number. Two copies' records of one are merged if they are within 10 s.

The first version recorded a system alarm as soon as it saw one. The browser test then showed, for one killed holder, "gateway g1 takes no commands" at high priority, and "a is catching up" for a
copy that was dead: both are true for an instant in each takeover. An alarm must now be found alike by two looks, a second apart.

## Two lots

The standard load changes 90 values a second, each a random double. With the old value that is 124 MB a day before any name or time, so no format fits a day of it into 32 MiB. In one ring it would push out
last night's trip within hours. So what comes faster than a person works goes in a lot of its own. The test is a token bucket for each token and each alarm, which runs into debt. Without the debt a flood would
still put one record in 30 s into the main lot, for ever.

The format is JSON lines in one deflate stream, flushed at each frame. A binary one with tables of names might take a third less, by our estimate, and would need a version.

## What it costs

One line of three copies and four gateways under the standard load, for 240 s, beside a build from just before under the same load and seed. It is one run of each, in the development profile, on a machine with a load of 100 on 32 cores.

| For the whole line | Before | After |
|---|---|---|
| CPU of the threads that keep records | 0.9 ms/s | 2.4 ms/s |
| CPU of the copies' point threads | 40.6 ms/s | 43.1 ms/s |
| CPU of all seven processes | 83 ms/s | 88 ms/s |
| Received by the copies on the point plane | 149 kB/s, 492 datagrams | 155 kB/s, 503 |
| Disk, at each copy | 4.0 kB/s, for a third of the writes | 2.6 kB/s, for all |
| Private memory of one copy | 4.6 MiB | 5.5 MiB |
| A write, median and 99th percentile | 2.0 and 40 ms | 2.8 and 36 ms |

That was with a frame and a sync each second. With one every 3 s, in a second such pair of runs at a load of 45, the threads that keep records took 1.4 ms/s against 0.8, and the disk 2.5 kB/s. A write took 1.5 ms at the median in both.
The point threads still took 2.6 ms/s more, and the whole line 91 against 86, though that build had gained forces and batches too. We have not found where in the point thread it goes.

In the first run all three copies ended with the same 711,745 bytes, and listed all 12,953 writes. `baton records` took 25 ms for the last hundred, and 0.8 s for all.
So the bulk lot's 16 MiB holds 1.8 hours of that load, where the old 512 MiB held a day and a half of a third of it. A lone record takes about 80 bytes, and the main lot holds 200,000.

## Acknowledging without a majority

A system alarm is not saved, since it stands just when nothing can be, and each copy works it out for itself. Its acknowledgement is therefore repeated each second by every copy that has it, for as long as that
copy sees the alarm. It carries its age, so no clocks are compared. A copy takes it only if its own alarm is at least as old, which keeps an old acknowledgement from silencing a new alarm; or if it found the alarm standing when it started.

## Left open

- Nothing signs a record. A stolen copy's key can forge some, or push out the rest with segments from the future.
- The exchange is tested with lost and repeated messages, and on real processes, but is not part of the simulator.
