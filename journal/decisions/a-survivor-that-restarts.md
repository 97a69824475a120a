# A survivor that restarts

*Most of this has been [replaced by something simpler](only-saved-values.md), which leaves no exception.*

**Problem.** Reads from one copy must never go backward. A copy that restarts usually keeps that promise by catching up from a majority, but a
survivor has none. We had written that down as an exception, and [the outside check](../../checks/outside/REPORT.md) counted 6,792 values that went back under it.
A wrong answer is no less wrong for being documented, so we set out to close as much of the exception as could be closed.

## The cases

The audit was made stricter first, and run on the old code. It failed 16 of 20,000 seeds: 10 with an empty disk, 3 with a corrupt one, and
**3 with a good disk**, which the outside check had never seen.

| The copy showed | It restarts with | Why it went back | Now |
|---|---|---|---|
| a saved value | its own disk, into a survivor | a copy that did not help to save a write shows it at once, and syncs it up to 300 ms later | the read waits for the sync |
| a survivor's own write | its own disk | it never did: these were always synced before they were shown | |
| a pending write, or a gateway's new life, as a survivor | its own disk | shown while its sync was in flight (found by reading) | the read waits for the sync |
| a saved value | an empty, corrupt or old disk, into a survivor | it showed what it had | refused until it is written again |
| a sensor | the same, and its gateway has restarted | nobody remembered the gateway's incarnation | the gateway moves above the token's generation |
| an `unsaved` value | a lost disk, into `serving` | the value is gone | **remains** |
| anything | an old disk that no running node recognises, into a survivor | nothing can tell | **remains** |
| anything, while its disk hung or failed | that disk, into a survivor | it was never written | **remains**, by choice |

## A good disk

Considered on paper:
- *Show only what is on our own disk.* Every write would need a sync at every copy, or be up to 300 ms late at those that did not help. A copy with a
  full disk would stop converging.
- *A restarted survivor shows nothing from before its token, whatever its disk.* This is exact and needs no disk. But a blackout from which one copy returns is what
  tokens are for, and its operator would have no setpoint that the copy vouched for.

Chosen: **the read waits, and the write does not.** Each register notes which save carries its latest version. A read takes its values at once, asks for
that save if it has not begun, and answers when it is synced. Nobody pays for a value that nobody reads.

It does not wait for a disk that fails, or whose sync has been in flight for three ticks. Refusing those reads would make the promise exact, but would
blind the operators of a line whose disks had all filled, and that is far likelier than a hung disk, a crash, a lost majority and a token in a row.

The cost is lost in the noise. `baton bench --case steady --lines 6 --seconds 15`, in turns on a busy machine, took 0.405, 0.431 and 0.407 cores before, and 0.446,
0.436 and 0.394 after. The benchmark does not time reads, so their added delay has not been measured.

## A bad disk

The copy cannot know what it showed, but it knows that all of it came before its token. A survivor's writes already carry the token's generation in their
versions, and so do computed points. Incarnations now do too, when a survivor with a lost disk asks for it. So one comparison says what may be given out.

The first form gave the rest a `null` value, as a sensor has after a restart. The outside check failed it 48,548 times, as a value that nobody wrote, and it
was right: no client expects a setpoint to have none. Now a plain read gets a 503. The plant is running on those old settings, though, and hiding them from
the operator would be the greater danger. So they are there for whoever asks, as `in_use`, with no version.

`checks/outside/run --lines 15 --duration 100s --seed 21 --episodes harm_under_token` gave survivors and gateways 30 empty and 30 old disks:

| Values that went backward | Before (`e7d93d2`) | With `c8dedd0`, just before it landed |
|---|--:|--:|
| after a saved value | 9,982 | 0 |
| after an `unsaved` one whose disk was lost, at a survivor | 247 | 31 |
| the same, at a copy that was `serving` | 0 | 22 |

The last row was 0 only because those values had gone back already. The drill `restarted-survivor`, run on the old code and judged by the new audit, breaks G6 627 times.

## A wrong guess

The 31 were taken for the case that remains, and 20,000 clean seeds for enough. But seeds 20086 and 25153 failed the new audit. A survivor with a
lost disk can catch up while its token still stands, and it then showed saved values below its lost `unsaved` ones while it still called itself a survivor. Since `561cb61` it goes on refusing
until the token has ended.

That was still not all. The refusal lived in memory, while catching up cleared the mark on the disk, so one more restart and one more token showed the saved value after all. A second reader found it with a story.
We first meant to leave it as an exception, since the copy must show that value anyway once it is `serving`. Then [the outside check](../../checks/outside/REPORT.md) brought it about on real processes, in 2 tries of 12.
Keeping the old mark until the token ends would have counted a sound disk as lost, and a second loss could then have stopped the line. So a disk that has caught up is marked *mended*: sound for every purpose but a survivor's reads.

The next reading found two faults in that. Renewing a token ended one survival 70 ms before the next began, which took the mark away. We twice tried to keep the copy a survivor across that gap (`05c05e4`, `8d55836`), and each time a second reader broke it: with a full disk, with a reseeding token, with a token that was slow.
The gap was never the fault. A mended copy was answering for a majority that it could not reach. Now it answers only as a survivor or while in touch with one, and both of those changes are gone.
And an older binary took the new mark for corruption, and discarded the log. The log's format number had not been raised, and now is, so that such a binary refuses to start.

The outside check, on five machines, then rolled a survivor's disk back by one token, and no gateway noticed. A log position stood still until its copy had caught up, or else an old disk could outrun the evidence against it.
A survivor now moves its position by fractions of a step. Gateways remember those too, and two million of them are less than the one step by which a peer would know the disk for old.

## A last reading

**One more way to lose the mark.** A disk was marked *mended* only if its copy had met a token since the loss. So a wiped survivor that caught up with no token, restarted before it had answered anyone,
and was then given a token, showed the saved value below its lost `unsaved` one. The simulator cannot find this, because it reads every copy at the moment that it catches up, where a real one is silent for a lease.
A test of the point plane alone does. Now every disk that catches up after a loss is marked, until its first answer for a majority or for two leases. The two flags that had shadowed the mark are gone.
A mended copy must be in touch with a majority to answer only if it has had a token in this life, so an ordinary replacement that is cut off still gives its stale values.

**A log cut short** was not like an old one after all, and [is now noticed](storing-points.md#a-torn-write-or-a-file-cut-short).

**A race that was not there.** A read takes the point thread's lock twice, to read and then to keep, and a token that ended in between would take the mark off with no answer given.
It cannot: only that thread takes the lock, doors included, nothing awaits between the two, and the second does not look at the news from the drive thread.

Two things were seen and left. A mended copy that has had a token and is out of touch refuses reads as if it were catching up, while its status may say `serving` and cut off.
And the two leases count from when the *points* have caught up, so a copy that cannot vote for all that time loses its mark without ever having said `serving`.

A second reader showed that the latter reads backward: cut a wiped survivor off just after it has caught up, wait, and give it a token. The two leases now count only while the copy is in touch with a majority.
What is left needs a copy that is in touch for all that time and still cannot vote, and that then becomes a survivor.

## What remains

An `unsaved` value is on one disk. When that is lost and the majority returns, the copy must show what the majority has. Stamping the old value with a new version
would satisfy a checker and deceive a reader. The gateways could hold a survivor's writes as well, since a token needs them all, but only in memory, and catching up would then depend on them.
That has not been built.
