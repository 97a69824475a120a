# The carousel reviewed

**Problem.** [The carousel](a-carousel-for-displays.md) left a sensor `stale` on a starved machine, and four of its stories failed with other random draws. Four old fault tests
held only at ten times the default rate. It took up to 20 s to become current, against a target of 10. All figures here are the simulator's, for a full line at the default rate.

## Five faults
- **A rule that hid a bug.** Receipts paid half while writes' answers were slow, because a deep queue had been seen to swing. A count of bytes by kind of message showed why it swung.
  Behind a queue a copy pays seldom, so its origin seldom sends, so the copy took it for silent and paid its peers too. When the queue ended they all spent at once: 270 kB/s of relayed pages
  into a link of 482. Silence is now counted in unanswered receipts. After that the queue stayed under 60 ms with the rule or without it, and we deleted the rule.
- **That rule made sensors stale.** Half pay is 5.3 kB/s for each gateway, and the usual changes take 6.25. A starved host answers slowly, and so does a distant one.
  In the record of the failed run, the machine stood still for 0.5 s two seconds before the last read, and calls took up to 1.6 s. `hosts_that_are_short_of_cpu_…` fails with the rule and passes without.
- **Copies could differ for good.** A receipt named only the 16 stalest runs. With the gateway dead and the peers stuck in those same runs, the rest were never asked for. A relayed receipt now names each run in turn.
- **A copy could stay stale on a long round trip.** Loss leaves many small runs. The 16 stalest were seldom neighbours, so they never grew together, and only 16 were served in each round trip.
  In one draw of 41 at 340 ms, sensors stayed over 2 s old. Four of the 16 are now neighbours, from the stalest on. With all 16 so, a flood's oldest sensor was half a second older. The figures below are from just before this.
- **A starting copy overlooked loss.** An answer is two or three datagrams, and only the loss of all was seen. At 25% loss a line could wait 3 s after a blackout for sensors that it should have gone without.
  Each page of an answer is now numbered, and a start judges by all the losses of its life.

We found no way for a `value` to go backward. A block's mark only rises. A peer's page makes a block hearsay unless this life has had it from the origin, and each computed point is in one stream.

## Before and after
The worst of five seeds, from `figures::print_them`.

| Seconds until every sensor is good | Before | After |
|---|---|---|
| A cut heals onto a round trip of 200, 300 or 380 ms | 11.7, 15.9, 20.7 | **7.0, 7.4, 8.3** |
| A long queue ends, onto 0, 200, 260 or 340 ms (before: one seed, and not at 0) | 11.7, 17.5, 22.1 | **6.7, 9.5,** 10.5, 13.2 |
| Congestion ends, onto a healthy or a busy network | 3.7, 4.3 | 3.7, 3.7 |

Sensors' age at 10% loss went from 7.2 s to 4.8 (p99), and traffic on the congested network from 231 kB/s to 234. The median gap of 100 takeovers there is 687 ms, and was 681 in 150.

**A flood on five lines of sixty.** We fed a deep queue with what a flooded line sends in each second. A calm line behind it has no gap above 101 ms, and its sensors are 0.17 s old.
If the flooded lines have ten times the rate, the calm one stops. So the test can fail.

**Beyond the budget** goes any copy that has blocks to fill: after its start, a gateway's, a takeover, or a second without pages. It fetches each block once.
In a tenfold flood, the five seconds after a restart or a cut took 1.09 MB, against a budget of 0.98.

## Four tests at the default rate
The rate gives a copy 42,400 bytes a second of sensors, and a change takes 5. Traffic must not exceed it on a network that shows no room.

| The old limit | It needs | At the default now |
|---|---|---|
| Converged 4 s after a queue | 28,000 changes: 3.3 s | **Holds as it was** |
| Converged 1 s after every sensor changed, at 1% loss and 60 ms of jitter | 230 kB: 5.4 s | 7 s |
| Every sensor under 1 s old, with 1,250 changes in a scan | Two thirds of them change in a second: 153 kB/s | None older than 6.5 s, of which a lap is 5.4. All good 10 s after the flood |
| Every sensor 5 s after a start, at 10% loss | 230 kB, with a tenth of both receipts and pages lost: 6.7 s, or 13.4 at half pay | 15 s, and a vote within 2 |

The last three keep their old limits at ten times the rate. The first compared only the copies, which also agree when they are equally far behind. `usual_rate.rs` checks the values' age too.

## Tried and dropped
- **No half pay for loss.** Sensors then stay good at 10% loss, and a rule goes. But the mean gap of 400 takeovers on the congested network rose from 702 ms to 728. Control comes first.
- **Hurrying on answers of up to 130 ms,** as well. A start at 10% loss had every sensor after 3.8 s, but needless takeovers during 400 restarts rose from 6 to 18.
- **Hurrying after a queue.** An idle network converged in 2.2 s, and a deep queue swung between 10 and 440 ms for 20 s.
- **Full pay as soon as the round trip is under 250 ms.** It met the 10 s on every round trip. But after a stall it filled a half-drained queue again, and stopped the line a second time.

## What is still wrong
- After a long queue, a round trip that stays above 200 ms takes up to 13.2 s. In one draw of 41 it took 14.7, which misses its story's 14, and we did not find why. The backlog alone takes 8, and for 3 s distance cannot be told from what is left of the queue.
- The code is 1,089 lines with 20 constants, against 1,381 and 29 for the old streams. Half is out of reach: the table, the eras and the publisher, which any design needs, are over 600.
- Leases alone could hold a deep queue, [which is now mended](state-travels-with-the-command.md#repeats-that-kept-a-queue-full). With a cap of 1.25 times the healthy traffic, 1.5 s of buffer and every copy stalled for 3 s, they sent 230 to 310 kB/s into a link of 280,
  while the point plane sent 20 to 60. Output was broken for up to 9 s, in about four draws of ten. No rule for displays changed that.
- If every line's copy returns from a cut at once behind that cap, their hurry leaves a queue of 140 ms that stands for 13 s. No gap came of it.
