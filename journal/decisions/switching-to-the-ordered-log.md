# Switching to the ordered log

**The choice: switch in one step, behind the interface that `points` already had.** `points::Replica` and `exchange.rs` are all that `node`, `line`
and the simulator know. So that stayed, as a shell around [the log](the-ordered-log.md), and the stories stayed the specification.

Two orders of writes cannot run side by side, so there was no gradual way. The cut removed 12,021 lines and added 2,380.
143 of the simulator's 801 tests then failed. Most had placed a fault by a step of the old path. The rest, and random seeds, found
[stalls that the log's own simulation had missed](../bugs/the-log-stalls-on-a-real-line.md).

## What was decided on the way

| Question | Choice | Why |
|---|---|---|
| When may a starting log speak? | Once half the gateways have answered, it has witnesses or a token, or a lease has passed | Only the gateways may know that its disk is old |
| How old is a written point? | As old as the last survey of a majority, or the leader's last word | That needs no disk, and the surveys double as the links' heartbeats |
| How do ids age on an idle line? | The leader appends an empty entry each minute | The log's time moves only with entries |
| When does a bare majority elect? | During its silence, 25 round trips before the end | An election afterwards made output late on a congested network |
| Does an election keep an uncommitted end? | Not if enough running voters lack it | Otherwise a failed write came back when its leader did. Model-checked |

## Wake-ups

Half of the point thread's time is the kernel's, and no function of ours has even 1% of the whole. So wake-ups were cut, and no code was tuned.
A follower that no quorum needs gets an entry with its commit, at the quiet port. The thread that syncs sends the acknowledgement. Settings no longer wake the drive thread.

| For each line and second | `a8ef3ef6` | First cut | `a8ef3ef6` again | With those three |
|---|--:|--:|--:|--:|
| Context switches | 2,054 | 2,108 | 2,136 | 1,988 |
| Datagrams | 1,498 | 1,545 | 1,498 | 1,524 |
| kB | 523 | 594 | 522 | 587 |

Each pair ran side by side, once, with three lines on a saturated host. The three changes were not measured apart, but the whole gain is the drive thread's: 296 switches became 144.
The new code was a development build, so its processor time does not compare.

One run of 60 lines, in release builds, then gave 10.5 cores for 10.9, and 20 ms for 33 as a healthy write's p99. Memory rose by a fifth, and the peak of 100-point batches fell by a third.
A search for each point's register, and a sweep of old messages at each timeout, took nearly a tenth of that profile. Both are gone, but the gain was within the noise, and the rest is not explained.

**Not tried:** syncing such a follower only once a cycle, since its readers wait for its disk; and counting ordinary traffic as the answer to a ping.

## Wrong guesses

- **That the log's simulation had covered its progress.** It had no shell that chooses when to trust disks, and the whole line's storms cut links in more ways.
- **That a late takeover was the log's doing.** The story of [waiting gateways](../bugs/waiting-gateways-are-driven-late.md) began to fail with the cut.
  Of 600 draws, 17 are late both before it and after. Its 24 had been lucky.
