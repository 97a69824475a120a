# Guarding the doors

[The guide](../../docs/security.md) says what is guarded. This says why it is done that way. Every figure here was taken on a
busy shared machine, with a development build, so read them as rough.

## New keys without a restart
A rolling restart would do for copies, but a gateway that restarts is silent for a lease, so keys must change under a running process.

The obvious way is a key at a time for each node, which gives a link up to four shared secrets and makes its two ends guess.
Instead a line's keys come in numbered *editions*, a node holds at most two, and nodes are never more than one step apart.
Each greeting names its sender's newest, and a session takes the older of the two. Both ends compute the same number, which matters:
on paper, with "use the key that the greeting came under", two greetings that cross agree on the same terms under different keys.

The session that is replaced is kept for receiving, so the datagrams on their way are not lost. In 200 random orders of the three
steps no message is lost, and two rotations of two lines under twice the standard load lose no cycle and no write.

Nodes poll their files once a second, on a thread of their own, and the drive thread sees the result through an atomic pointer.
inotify allows a user 128 instances, and a plant has 420 nodes. SIGHUP needs process ids, which only a supervisor has.
An API would let a stolen token make more.

## The record of changes
Syncing a record before each write would be beyond reproach, and would put a second disk on every write's path. Worse, the
handover that takes a line away from a stalled disk would wait for that disk. So records follow, at once for a lone change and
then once a second, and the guide says that a crash can lose that second.

Two holes were closed while writing it. A client that hangs up has its handler dropped, and its write can still be saved, so the
record is made by a destructor. And a viewer's forbidden batches could have filled every file in minutes, so those are recorded without
their points and cost a hundred requests each.

## Floods
Dropping a forgery is cheap, and we first thought that enough. The flood test passed, but the machine counted 544,000 overflows
of receive buffers while it ran: a full buffer loses the line's own datagrams too, and retries would hide that. With twelve senders at one
holder's lease socket for 15 s:

| | Datagrams a second | Longest gap | Holder |
|---|---|---|---|
| dropped by us | 3.7 million | 263 ms | lost the line |
| dropped by a socket filter, by source | 6.1 million | 111 ms | kept it |

The filter is attached only during a flood, since otherwise no forgery would be counted and no alert would fire. It does nothing against
a forged source address. That is the network's job.

For HTTP, a cap on connections alone would let anyone take them all. Those without a token have seats of their own, and push out only each other.

With 64 clients writing to one line, two runs each saved 25,400 and 14,900 writes a second in plain text, and 13,900 and 14,200 with TLS, records included.
The machine's noise is larger than the difference, so the cost of TLS is still to be measured.

## A flood that kept operators out
The test of requests, rubbish and silent connections failed once. The line was undisturbed, but in five seconds no wrong token had been counted,
though four threads kept trying one. We suspected that the newcomers were refused at the limit. They never got that far. While strangers filled their seats
the door took 128 connections every 125 ms, so that each had a second to speak. The kernel's queue holds 128 and drops the rest, and a client that
is dropped tries again only after a second. So anybody could keep operators waiting, and the test usually passed because its other threads connected first.

Waiting cannot simply go, since honest clients that arrive together also connect first and speak later. We measured both cases on loopback, with the tests' build, on a busy machine:
5,000 clients that one Python process connects at once, and 100 that arrive one by one beside a single squatter, from its address.

| The door | Of 5,000 at once, served | Of 100 in a flood, served | Within half a second |
|---|---|---|---|
| always waits (before) | 4,744 | 80 | 35 |
| waits again only if a pause of 125 ms brought a token, or after 5 s | 3,080 to 3,208 | 85 | 83 |
| waits out a second without a token, once for each flood | 5,000 | 72 | 71 |
| the same, and lets those it pushes out end before it accepts more | 5,000 | 100 | 96 to 99 |

The third row's losses were resets of clients that had sent their token. We take it that the door accepted faster than the connections' tasks were run, and closed some
unread: waiting for the closed tasks, which stand in the same queue, ended the resets.

A door that does not wait turns its seats over as fast as the flood comes, which would leave no time for a handshake over a slow link. So the address with the most
strangers loses them first. In the new test 30 operators connect from another address during a flood, and each takes 1.5 s to speak. Before, none was served; now all are.
The old test's workload and checks are as they were. The OPC UA door still paces itself in the old way, and its guide says so.

## A write that outlived its client
The kernel accepts requests for a frozen copy. When it woke it made the write, over a newer one that the client had since saved elsewhere.
Noticing our own stall would rest on the clocks that may be at fault, and would refuse fresh requests with the old. `TCP_INFO` says when each
socket's last byte came and whether the peer has hung up, for one system call. A freeze that begins after that call is not covered by it.

## The gateways' metrics
An endpoint would need a port, a certificate and tokens on every gateway, and a wake-up for each scrape. Instead a gateway sends its totals to the
copies once a second, in the wake-up that sends a scan's readings. `baton rotate` learns from the same parcel which keys it has.

## What fuzzing found
Random bytes die at the cipher or at a boot id. So the targets for messages run a whole simulated line, and edit genuine messages on their way.
That is slow, at 25 to 100 runs a second, and it is the only thing that found anything.

| Target | Found |
|---|---|
| lease messages | a gateway numbered 64 or more overflowed a shift, and aborted a copy; so did a read-back output that was not a number |
| point messages | an era owned by a copy that the line lacks indexed past the mailboxes; a remembered log position near 2^64 overflowed; so did an era, which sent a gateway's stream backward |
| tokens | signed terms that name a gateway which the line lacks |
| datagrams (370,000 runs), disks (840,000), configuration (1.9 million), keys (12 million) | nothing, in ten minutes each |

All need a node's key or the arbiter's. They matter because one node's bug would have reached every other at once. The first run edited one message
at a time and missed the log position, which turned up once an edit could apply to a run of them. At this speed more are likely to be hiding.

schemathesis found that the document wrapped the arbiter's petition in a field that the API does not have, and gave a stream's events the wrong type.

`cargo deny` passes for licences, bans and sources. It could not download advisories where this was written, and passes against a copy of their database from August 2026.
Grafana was not run: each panel's query is tested against Prometheus, and the layout is not.

## An old ceiling
When the point plane finds its disk old, the ceiling beside it bounds nothing. That was remembered only in memory, and the point plane clears its own mark once it
has caught up, so a second restart trusted the file. Removing it from the point log's thread would race with a save already asked for. So the removal goes in order through the
thread that saves it, the point log waits for that, and the ceiling is written again once the newest epoch is certain.
