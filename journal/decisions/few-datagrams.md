# Few datagrams

## The problem

A paired line on two networks sent 3,430 datagrams a second, of which 160 were scans and commands. The aim was 1,200, and 4,500 system calls in place of 12,800.
We counted them by sender and port with a packet socket, and system calls by thread with `perf`, on two lines under the standard load.

| Messages a second, each sent on both networks | Before |
|---|--:|
| Pings, pongs and fillers | 478 |
| Reports to gateways | 234 |
| Pages of displayed values | 133 |
| Telemetry and the rest | 118 |

The lease's and the log's own messages are other decisions.

## Idle ports

Three mechanisms tried them. Heartbeats went every 600 ms, with a trial of three every 3 s. A flag on other messages stood in for some of those. Fillers of full length showed a network with a small MTU.

| Option | |
|---|---|
| The same, a fifth as often | Three mechanisms still, and a trial is six messages. Only the lease plane uses what a trial measures |
| A keepalive each way, with a bit for "I hear you", as in BFD | As many datagrams as a question and its answer, and it needs something else for long ones |
| **One datagram of full length every 4 s, which is sent back** | Chosen. It proves the port, both directions, both networks and the MTU. Short probes follow only when it is missed |

It lives in the endpoint (`wire/src/probes.rs`), so no thread's loop or message has a ping any more, and it is tested without sockets. The copies' lease ports keep their heartbeats, since the detector needs their times.

**The price:** an idle port that is blocked is named within 6 s, where it took 2. No guide had promised a time. A port that carries displays shows sooner, by stale values.

A silent network is judged by five missed datagrams, which would now take 20 s on an idle port. Our first plan was a bit that asks the prober to hurry. It was wrong whenever the answer left before the twin had been read.
Instead, whoever has a miss standing, and has heard nothing since for 0.7 s, asks a question itself. Traffic makes that needless, so a busy link pays nothing while a network is down.
Silence is now judged for each port. Before, traffic to one port hid that a network was shut to the other.

## One network at a time

[Everything on both](two-networks.md) stays for the lease plane, and for all that passes between copies. That leaves what is posted between a copy and a gateway: pages, receipts and reports.

| Option | |
|---|---|
| The first network, until the peer's word is overdue | Its loss is a silence of 0.5 to 1 s, which is just when a sensor turns `stale`. The second network needs probes of its own |
| The same, with a twin every 300 ms | No decision is needed, but a third more datagrams |
| The lease plane tells the point plane which network works | The planes share nothing today, and a firewall can shut one port |
| **The networks take turns** | Chosen. Each is still the other's probe. The loss of one takes every other datagram, and a page repeats the last one's changes |

If one network has two turns running, something was lost. (We first counted two misses, and so took every probe whose twin was still unread for a loss.) The receiver then sends on both, and sets a bit in its headers that makes the sender do the same, until 5 s after the last. So two lossy networks still make up for each other.
A message of several datagrams, and a link that carries under two a second, always use both. The two quiet sockets are read into one list and sorted by counter, or every turn would look like a loss.

## Bundles

What a turn posts to one node shares a datagram. The lease plane is not bundled: its messages to one peer seldom fall in one turn, and a short one that rode with a long one would be lost on a link with a small MTU, unseen by the simulator.

## System calls

Every turn read all of its plane's sockets: two, or four. A drive thread now reads those that its wait has named. A point thread asks once which are ready.
The second network's twin still costs a wake-up when it comes after the first has been read. To spare that, one network would have to wait for the other.

A spare publishes nothing, so its scans now wake its point thread three times a second, not ten.
A copy whose clients read actuators asked both gateways of each pair five times a second, and woke them. Only the first question does now. The rest are posted, and answered with the next page.

## Positions

Each copy told each gateway its position at every tick, and each gateway synced it four times a second: 27 syncs a line. On a shared disk that takes 5 ms for each, they starved the logs.
[Positions show that a copy's disk is an old image](old-images-after-a-blackout.md), if some gateway that comes back from a blackout has synced a later one.

| Option | |
|---|---|
| Tell only five of eight gateways, which meet every half | Saves three eighths, and one lost disk undoes it |
| Every gateway saves once a second | They start together, so they would save together, and the window would always be a second |
| **They take turns, 125 ms apart** | Chosen. Nine syncs a second, fewer than the old tries of their disks alone |

Reports go with every other receipt. The first write after a pause is still reported and saved at once, but a pause is now a second, and was 200 ms.
A gateway whose syncs take over 25 ms rests for 40 times as long, and 8 s at most. That follows the queue of a shared disk without knowing who shares it. A reseed's or a token's number, and a new witness, wait for no rest.

**This does weaken one thing.** An image that was taken in the last moments before a blackout has always passed for its disk. By the constants, on a busy line of eight gateways:

| The image must be from the last | Before | Now |
|---|---|---|
| If all gateways come back | 0.45 s | about 0.8 s: a report, a spare's wake-up and a turn |
| If only the unluckiest half do | 0.45 s | 1.3 s |
| If writes come just under a second apart | 0 | 1.1 s, or 1.6 with that half |
| On a disk whose syncs take 200 ms | 0.85 s | up to 9 s |

A window of 0.45 s for any half needs each gateway to sync four times a second, so there is no way to keep it. It lies within a limit that no promise covers: most copies' disks must be bad at once, or the survivor's, and the image must leave no sign at its own machine.
A gateway's disk that hangs is named in about 2.1 s, where it took 1.7, and later if it was resting.

## What each gave

For a paired line and a second, with nothing else changed. Counts repeat within about 4%.

| | Before | After |
|---|--:|--:|
| Datagrams that try idle ports, but for the copies' lease ports | about 750 | 90 |
| Datagrams posted by gateways: pages and telemetry | 400 | 140 |
| Datagrams posted by copies: reports, receipts, and all between copies | 770 | 260 |
| All datagrams, before the mistake about twins was mended | 3,430 | 2,210 |
| System calls of the gateways' point threads | 1,330 | 450 |
| Reads and polls of the copies' point threads | 2,140 | 1,060 |
| Reads of the drive threads | 1,280 | 690 |
| Gateways' syncs | 27 | 9 |

Rarer reports alone *raised* the syncs to 34, since each copy's now came at its own moment and got its own save. So the turns had to come with them.
On six lines whose disks take 50 ms a sync, one at a time, 26% of the writes failed and the median took 3.4 s. None fails now, and it takes 0.8 s. Those were single runs, and the second also had the log's first savings.

On sixty paired lines, the gateways' point threads fell from 1.1 cores to 0.6, in three alternating runs on a quiet machine.

## Under faults

One paired line of real processes, whose three copies were each read about 25 times a second while a firewall dropped datagrams. Each cell is one run. No sensor read other than `good`, and every alarm ended within 2 s of the repair, but for an old one at 2.1.

| Dropped | Oldest sensor, ms: before, after | Alarm after, s: before, after |
|---|---|---|
| Nothing (p99) | 91, 95 | |
| Network 1; network 2 | 187, 356; 174, 468 | 1.1, 1.1; 1.1, 1.0 |
| All to the copies on network 1 | 177, 383 | 1.0, 1.0 |
| All to the gateways on network 2 | 196, 196 | 1.3, 1.3 |
| The quiet ports on network 1 | 101, 355 | **none**, 1.0 |
| The gateways' points ports on network 2 | 182, 198 | **none**, 3.7 |
| Long datagrams to one gateway on network 2 | 134, 180 | 10.1, 5.3 |
| From one gateway to another, on network 1; on both | 201, 192; 256, 193 | 2.7, 5.0; 1.5, 4.8 |

So the loss of a network now ages a display by up to 0.3 s, once.

## Not done

- **Pages every other cycle** would save 60 datagrams. An earlier trial found no gain in CPU, and a watcher's or a historian's sensors would come half as often.
- **Each change sent once, until something is lost,** would halve their bytes, but save few datagrams. (We reckoned 45, from a count that had the mistake about twins in it.) And a healthy line takes its whole budget on purpose, so that a network which carries it then also carries it in a flood. The repeat is also what hides the loss of a network.
