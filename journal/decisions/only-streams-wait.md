# Only streams of writes wait

**The choice: [the beat](writes-keep-a-beat.md) gathers only what nobody waits for, and a client keeps its connections through it.** A person's write on a busy host takes 14 to 20 ms for 101, and a starved line saves 5 to 32% more of a burst, in half the time at p99.
**Three targets stay missed:** half the write path's cores, a refusal in 100 ms far beyond capacity, and three times etcd's peak. [Their floors](#the-floors) are below.

All runs are of `dev` builds, on a machine at a load of 100 to 200 on 32 cores. Each row's builds ran at the same moment, and they are single runs.

## Who waits

**The problem.** With twelve lines on one disk, every plain write took 60 ms. A script that waits for each answer made ten writes a second. The old rule for such a client needed *all* of a copy's writes to be prompt, so any other traffic defeated it: 64 such clients once saved 761 a second.

| A write goes at once if | Why that costs little |
|---|---|
| Its token keeps a person's pace, and has written nothing at that copy for 0.5 s | That pace is one change in 20 s over time. The standard load never pauses so long, so its syncs are as before: 48 a line and second |
| Four changes in a row on its connection have each come within 8 ms of the last answer | Such a client has one write under way, and many share their rounds anyway |

| One line under the standard load, with syncs of 3 ms | Before | After |
|---|--:|--:|
| A person's write, median ms | 101 | 20, and 14 in another run |
| A loop's writes a second | 10 | 89, but 5 when the client itself waited over 8 ms for a core |

A budget of lone rounds for each copy was weighed, and is not needed with the pace. A limit of 25 ms would suit a starved client. By arithmetic it would also take the pooled connections of a burst for loops.

## Two cycles where cores are short

While half of the copies wait for a core for a tenth of the time, and the line commits under 200 entries a second, the beat is every other cycle. A host whose disk alone is busy keeps the short one.

| Two paired lines on crowded cores, for each line and second | Point threads, ms (switches) | Log threads | Syncs | A streamed write, median / p99 ms |
|---|--:|--:|--:|--:|
| One cycle | 50.6 (281) | 6.9 (146) | 48 | 77 / 161 |
| Two | 45.1 (226) | 4.7 (97) | 37 | 136 / 256 |

That is 13%, or half a core for sixty lines. It takes two seconds to begin, so it helps the plant that is left after a machine's loss, and not the takeover. In a burst it would only hold more connections open.

## A burst

Two paired lines got ten times the load, with all their nodes on one core that a busy loop also took. The clients' own core was nearly full too.

| Side by side | New connections a second | Saved a second | A write, p99 ms | A refusal, median / p99 ms |
|---|--:|--:|--:|--:|
| Before; all changes | 816; 288 | 256; 270 | 4,578; 1,674 | 245 / 4,688; 197 / 3,677 |
| The same, with the cores swapped | 617; 114 | 575; 760 | 1,822; 914 | 178 / 2,147; 81 / 628 |
| The copy's changes alone; with the client's | 635; 126 | 416; 771 | 1,411; 879 | 135 / 2,807; 95 / 974 |
| Before; the copy's changes alone | 668; 251 | 481; 743 | 2,117; 1,062 | 234 / 3,308; 70 / 398 |
| The same, with the cores swapped | 563; 89 | 654; 992 | 1,381; 398 | 164 / 3,344; 30 / 147 |

Of the 1,000 writes a second. The copy's changes alone had a jam begin at 32 writes and 200 ms. The two cores were not equally disturbed: in the last row the drive threads cost a third less on the winning side.

- **The client's pool** kept 24 idle connections. Gathered answers come together, so it closed the rest and made them anew, which with TLS is a handshake for a write. It keeps 64.
- **Probes.** On two networks, each write to a copy that had not answered for 250 ms first sent its own probe on both. Waiting writes now share one.
- **A jam.** One profile had writes of 1.8 s and hardly a refusal, since the copy went only by how long requests lay in their sockets. A copy that waits for a core half of the time, and whose last answer took 300 ms, now takes 48 writes at once. The standard load cannot reach that within a write's 1.75 s, even on two copies.

**What failed:** seven runs of twelve lines, one after another, showed nothing at all: 4 to 90% of the writes failed with either build, in step with how slow the neighbours made a core.

## The floors

A profile of the point threads under the standard load has no part over a seventh. Of 75 ms for each line and second, 21 are spent with no client.

| Part | Share |
|---|--:|
| Writes: HTTP, their checks and their answers | about 20% |
| Sleeping and waking | 14% |
| The replica's turns | 13% |
| Receiving, opening and decoding datagrams | 11% |
| Sending them | 10% |
| Reads | 8% |
| Taking the log's messages, and displayed sensors | 7% |
| The look over the line, once a second | 3% |

The allocator is a tenth, spread over all of those.

**Half the cores: about 0.7 of today's is the floor of this design.** Two cycles for one spare 13%, so no rounds at all would spare about a quarter. What is left is 60 wake-ups a second for requests, each on cold caches, and the idle line's 28%. A request cannot lie unread until the beat, since it may be a stop.
Less than that takes one process for many lines, which would share the wake-ups.

**Three times etcd: about 70 µs a write is the floor, and 40 are needed.** Of today's 125, the kernel takes 21 for TCP and 19 for datagrams and for waking the log's thread. So the kernel alone uses the whole allowance, unless rounds grow much larger than 64 clients in lockstep let them.
HTTP and a write's checks, key and two records take about 35, applying it at three copies 20, and coding it 15. The 70 is an estimate, with half of the rounds and half of our own code. A client that needs more writes several points at once: that saves 700,000 points a second.

**A refusal in 100 ms holds at the median while about three quarters of a burst can be saved, and never at p99.** Further out, a refusal waits for the same core as a write, and costs over a third as much, since its body must be read for a stop. Control goes first, so once that and the refusals fill the core, no answer is prompt.
A thread that refuses at control's priority would let clients take control's cycles. Only the clients can send less, so a program should heed a 429.
