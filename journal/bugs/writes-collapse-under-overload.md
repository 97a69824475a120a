# Writes collapsed under overload

**Found by** a developer, who looked in the simulator for why [writes on sixty paired lines once took 1.8 s](../decisions/sixty-paired-lines.md#where-that-leaves-it). That this was the cause there is likely, and not shown.

**How it showed.** A copy that was given more than its link carries soon saved almost nothing, with no fault.

**Cause.** Writes waited for room in order, so each set out just before its deadline, took the link, and timed out. Large ones did not wait at all. They stood in the transport's queue, where they passed for lost, and went on travelling after their clients had been answered.

**Fix.** Large writes wait at their copy too, until the window has room. A waiting write gets 429, unsent, once it has less time left than the writes before it are taking. A stop that is refused so goes straight to the holder, as before.

| Network | Offered in each 100 ms | Saved in the last 2 s of 8, before | In doubt | Saved, after | In doubt |
|---|---|--:|--:|--:|--:|
| 500 kB/s, deep queue | 20 writes of 80 points | 10 | 367 | 182 | 39 |
| The same | 10 of 500 | 14 | 25 | 70 | 0 |
| Congested | 10 of 500 | 0 | 0 | 26 | 4 |
| 70 ms round trip | 30 of 500 | 0 | 0 | 42 | 1 |

Those figures are from before the change below.

**Tests.** `a_copy_that_is_given_more_than_its_link_carries_saves_what_it_sends_and_refuses_the_rest`, and `a_burst_of_recipes_that_travel_ahead_of_their_entries_is_saved`.

## Bursts

That saved no more of a burst. Two bounds, made for the congested network, held on a clear one too: 32 pieces in flight, and 64 kB that a follower may lack. These many were not saved, at two followers of three, 70 ms apart:

| Tried | 50 recipes of 500 points at each | 400 of 120 | 9 of 5,000 |
|---|--:|--:|--:|
| As it was | 56 | 127 | 12 |
| Waiting and refusing | 61 | 170 | 13 |
| With 120 pieces in flight | 38 | 100 | 8 |
| That, and each recipe sent to every copy | 0 | 95 | 0 |
| **120 pieces, and a follower may lack four windows** | 0 | 0 | 0 |

The last was kept, but only while nothing is lost and no round trip has grown by 25 ms. A lone recipe keeps the small window, since with the wide one a cut wasted too much for an older story. That costs 2 of the last column. To limit the window to what each peer had taken did not help that, and failed more bursts.

**Cost.** A write may be refused that would just have been saved: under 60 writes of 80 points a cycle on the congested network, one trial refused 205 of 4,800, where none had failed. On a clear, long path a successor may have 500 kB to fetch, which is some five more round trips.

## What remains

Bursts near 512 kB still outlast a write's 1.75 s over a round trip of 100 ms, or over 70 ms if they come to several copies. The window starts at two datagrams, and the leader passes all on through one.
