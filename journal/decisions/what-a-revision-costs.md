# What a revision costs

**The choice: every copy prepares a revision before it is logged, a process parses a text once, and a line's watch no longer keeps others from changing.
An apply no longer holds writes up, and takes a third of the command's CPU. The aim for memory is missed: a line starts at 0.94 of what it took, and is half as large again after applies, where it used to double.**

**The problem.** An apply to sixty paired lines took 46 s, and failed a tenth of the writes on small machines. A change of copies on all of them had never ended. Four applies took a line from 42 MiB to 90.

All figures are of `dev` builds on 32 cores with a load of 100 to 300, where old and new ran at the same moment. They are single runs. No plant had over four lines. The new build also has other changes of this release, among them writes that are gathered on a busy host.

| Three paired lines under the standard load | Before | After |
|---|--:|--:|
| `apply-plant`: a write's p99 / longest, ms | 1,532 / 1,943 | 182 / 351 |
| ...s, of which 6 are two watches | 15.1 | 11.7 |
| `change-copies`, two rounds: s | 113 | 63 |
| ...failed writes; lost cycles | 176; 19 | 0; 0 |
| ...a write's p99 / longest, ms | 1,824 / 3,563 | 615 / 2,025 |
| One line's apply: s; the command's CPU; the nodes' | 4.4; 1.0; 2.6 | 1.5; 0.3; 1.5 |
| The same with 500,000 points | 5.7; 2.3; 4.0 | 4.1; 0.9; 3.5 |

With four paired lines on three machines of one core each, run in turn, a change of copies and back took 50 s before and 22 after. A write's p99 was 3,563 ms and 219, and 18 cycles were lost and none.

The nodes' CPU includes their ordinary work meanwhile, and three histories'.

## Time

Our first guess was that parsing was all. It was a third. These shares are of the old command's 1.3 s, by `perf`.

| Cause | Share | Change | Left, of the old total |
|---|--:|---|--:|
| Parsing, some ten times | 33% | `Remembering`: a process keeps what it has parsed. A change of copies alone reseats it. A parse also spells names without `format!`, and marks sensors in a bit set | 7% |
| Comparing the files, with all 50,000 points and their channels spelled out | 27% | Tables that both files have are dropped first | 3% |
| Laying sections out | 20% | The schedule is worked out once for each, and not at all for a partner's empty one | 8% |

- **Writes waited from the commit until their copy had prepared,** since the log's next entries may need the new ids. Now the command first gives each copy the signed revision, which changes nothing. One that misses this is merely late, as all were before.
  Letting writes go on under the old ids meanwhile would need a rule for every kind of change of meaning.
- **That work asks for turns of 30 ms,** so any thread that wakes goes first. A lower priority would starve it on a busy host, and then nodes would not change over.
- **A node keeps what it parsed for 10 s,** which covers the steps of a change of copies. Keeping it for good would spare a gateway one parse in two, for 0.6 MiB each.
- **Eight lines change at once, and thirty may be unwatched.** Before, twelve places covered both. So a bad edit that passes the first line can now reach more lines before it is stopped. Changes of nodes take the same eight turns, which also spares the lock on the plant's credentials.
- Each of the command's 25 looks a second unpacked the deed on a copy's point thread. The copy now keeps its list.

The final step of a change of voters is not foreseen if the copies take it by themselves. The writes of 2 s in `change-copies` were not traced.

## Other commands

| | Cause | Change |
|---|---|---|
| `history` and `get` of named points: 0.5 s of CPU on each side with 500,000 points | They fetched the whole catalog | They ask for those points: 0.03 s in all |
| `backup`: the same, line after line | It too | It asks for the written ones, of four lines at once: 0.1 s for one |
| `check` of sixty lines: 2.4 s | One line after another, and a text again for each share | Side by side, and each text once |
| A start | Each gateway parsed its own line a second time, as a neighbour's, and made a lower-case copy of every other line's file | Neither. It still reads every neighbour's file, so this part grows with the square of the lines |

## Memory

| Private MiB of a paired line | At first | After four applies |
|---|--:|--:|
| Before | 42.1 | 89 to 92 |
| Fixed thresholds for glibc, and parsing on a thread that ends | 42.6 | 66 to 69 |
| ...and no fast bins; the kept line is cloned in the reviser's heap; its cache is emptied. **This is what ships** | **39.6** | **62.5** |
| The second row with no fast bins and no cache for each thread | 37.7 | 59 to 63 |
| ...and one arena | 36.6 | 56 to 58 |
| In place of the threads, an allocator that puts a revision's small blocks on pages of their own | 41.0 | 58.6 |
| With history: before; after the second row | 85; 58 | |

**Why trimming gave nothing back.** `malloc_trim` does not shorten a thread's heap, only the first. And one large block teaches glibc to leave twice its size there. Fixed thresholds mend that. A history went from 13.7 MiB to 4.7 by them, and by 8 bytes for each point's entry in place of 32.

The cache can be turned off only by the environment, and one arena makes the drive thread share a lock. The allocator is in the history, with the commit that takes it out: 190 lines of unsafe code under every thread, for 4 MiB.

**We had blamed holes for all of the growth, and about a third of it is live.** A copy that does not drive keeps both revisions' sections and lines, since it never sees the gateways change over. A holder keeps both lines, for its partners' empty sections. And the HTTP server's first handle keeps the line that the copy started on.

**The floor of this design is 0.8.** Relocated tables take 10.5 MiB of a line in a `dev` build, libraries and stacks 3.5, and live heap 19. To reach 0.6 takes all of these:

- A program at a fixed address, which saves the tables whole. It gives up random addresses on a controller's network, so we did not. A smaller program for nodes would save perhaps half, and is a second thing to package and upgrade.
- A copy's heap under 3 MB. Its largest parts are the line 0.6, sensors 0.5, sections 0.5, states 0.5 and registers 0.5.
