# What records can prove, and what they cannot

The audit sees three things: what gateways accepted, what clients were told, and what was done to the plant. It sees no
certificate, vote or disk. That is on purpose. A checker that asked the nodes would believe their mistakes.

## The rule: broken only by proof, held only by a test

An audit that cries wolf gets loosened until it says nothing, and one that says "held" of a promise that nothing tested is
worse than none. So there are three verdicts, each with a count, and a run in which nothing was accepted fails. A gateway's log
alone can settle G1, G2, windows and "at most once". For the other promises it gives "not exercised".

## Each promise

**G3 without seeing a lease.** A lease that is good at time *t* quotes a stamp from within one lease of *t*, and was asked for and
signed after that stamp. So if faults denied the holder a round trip with a majority for all of that span, its command had no
lease. Packets in flight do not matter: one sent before the span quotes an older stamp. The price is that the bound is the whole
1,500 ms, while a gateway should stop at 1,227 ms. *The audit cannot see a missing drift margin through G3.* That shows only as G2,
under bent clocks. Our first version counted a stalled voter as out of reach in both directions. But what is sent to it waits in
its socket, so a stall followed by a cut does not add up to a lease. That was a false alarm.

**G4 is mostly its conditions.** The easy reading is "no gap over 2 s", which fails every honest drill that takes the majority away.
The next is "no gap over 2 s after a fault", which forgives a line that stays stuck once its majority is back. We search each silence
for 2 s in which nothing new failed and one fixed majority was linked, reached the gateways, and had each said *in its present life*
that it was caught up. A stalled disk, a congested network and a dead gateway excuse nothing. On its first day this reported a
2,510 ms gap at one gateway that its holder had lost: hysteresis and then a whole lease. The protocol was changed, not the check.
Where faults come faster than every 2 s, G4 is simply not judged.

**G5 owes less than one would like.** Replication is asynchronous, so a running copy may lag, and no single stale read proves a loss.
What is owed is everything saved before the copy *started*, and everything once the plant has settled. So the clients read all
written points whenever a copy comes back, and again at the end. A write that is lost and then overwritten before either is
never seen, and under Zipf's law that is the usual fate of a hot point. The cold points are the witnesses.

**No value is sent twice,** not even in a retry. Then a value names its write, a write that got no answer reveals its version
when it is read, and order and whole batches can be checked for it too. Because versions are visible there is nothing to search,
as a linearizability checker must: every check is a sort and a sweep.

**Windows are compared at one gateway only.** It is tempting to demand that every old window closes before any new one opens. But a
stalled gateway logs the end of a window when it wakes, long after it would have refused a command. Across gateways only accepted
commands are evidence, and that is G2. An expired window may open again in the same epoch, and a fenced one may not.

**G8's deadline** is on a stamp that the audit never sees. The stamp precedes the first answer that any client got, so that bounds it.
An attempt with no answer bounds nothing, since a stalled copy may begin on it at any time.

**Excuses are narrow and counted.** A fast gateway or a frozen holder excuses nothing; only a fast voter or a slow gateway does.
Disks are the blunt one: once most have been bad at the same time, nothing later on that line is held against the point plane.
When a survivor's measured versions were exempted from G6 across its restart, they could hide a fall below what the copy had shown
*before* it was a survivor. The two floors are now kept apart.

## What it cannot see at all

- That a logged command moved the actuator, or that one moved without being logged.
- That outputs were computed from the right setpoints. The benchmark's step response is the only witness.
- A fault that nobody recorded. It looks like a breach of G4, which is the safe way to be wrong.
- Between hosts, an overlap shorter than their clocks' stated errors.

## Cost

Histories are kept one file to a line and judged one line at a time, eight at once. A benchmark of 60 lines for a little over three
minutes left 560 MB of plant and logs and 248 MB of compressed histories. Its audit made 20 million checks in 5.6 s, with 21 s of CPU and 377 MB, on
a busy machine. Memory grows with the length of a run, and not with the number of lines.
