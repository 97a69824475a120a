# Asking for pages

*These streams have since been replaced by [a carousel](a-carousel-for-displays.md).*

**Problem.** Four hostile reviews of [the pace after congestion](the-end-of-congestion.md#a-slower-trickle-was-not-enough) tried the point plane with streams of full size, and with many seeds where our tests had one. Most of what they found was older than that change.
Figures are on virtual time unless machines are named. "Before" is `e4b8c50`, and "now" is `9905663`.

## Copies that never converged

When a gateway is dead, copies fetch its last readings from each other. A copy knows only each peer's newest mark, so it named the first 32 runs of blocks that were behind that, to whichever peer's heartbeat came first.
That is enough while all blocks move together. But congestion leaves each copy with some seventy runs of different ages. The first 32 were soon ones that the peer lacked too, and the copy asked for them for ever. **That broke G7**, for as long as the gateway stayed dead.

| A gateway dies within 4 s of congestion's end | Runs of 45 that converged within a minute |
|---|---|
| Before | 15 |
| With the new pace, which named only three runs | 4 |
| The same, naming 32 | 26 |
| Going through the whole stream with one peer after another (`d9050da`) | 45, within 4 s |

[The outside check](../../checks/outside/REPORT.md) then tried it on ten machines. Of 475,875 dead gateways' sensors, 10,668 differed between copies before, and none does now.
It also showed what remains: a copy that restarts takes no first value from a peer, lest its reads go backward, so it has none for what it had not fetched when the gateway died. G7 now says so.

Peers could instead have sent each other every block's mark, but that is 360 marks for each stream. The sweep needs nothing new on the wire.

Neither the drills nor the simulator had shown this. Both compare the copies at the end, and it takes a gateway that stays dead, a large stream and congestion together.

The trickle had the same flaw. It took the oldest of the first 32 runs, so on a network that stayed slow, six runs of eight had not converged after ten minutes. It now takes the oldest of all.

## An answer did not say what it answered

Any page counted toward the latest question. On a round trip of just over 200 ms, the answer came a moment after we had asked again, and passed for a prompt one. With the new pace that made **7.8 to 13.9 times** the healthy traffic.
And once a peer's answer could set off the next question, each repeated page began a chain of its own: **223 times**.

The review's patch distrusted promptness for a second and ignored pages that brought nothing. We preferred to remove the cause: a fetch carries its asker's clock, and its pages carry that back (`2b1caf5`). It costs five bytes, and times every answer. Those cases now send 1.2 times at most.

## Two tests that had passed by luck

Each change above moves every random draw after it, and two old tests of a start failed in turn. Before touching anything we ran each with many seeds, on the old code too. Their limits and seeds are as they were.

**After a blackout at 25% loss, a majority serves within 3 s.** The old code missed that with 39 seeds of 100. A copy stops waiting for its sensors after 1 s if the line needs its vote, but only on a congested network, and a new copy took over 2 s to be sure of that.

| It stops waiting after | Median, s | Seeds late | Blackouts of 50 that served with sensors missing, at 2% loss and a 60 ms round trip |
|---|---|---|---|
| About seven lost scans, as before | 2.8 | 39 | 0 |
| Two | 1.5 | 1 | 22 |
| **Four** | 1.8 | 0 | 1 |

**On the congested network, a copy starts within 5 s.** The old code missed that with **55 seeds of 60**. Its window was halved for any answer that took 50 ms, which jitter alone does, and again for each lost question.

| The window is halved | Median, s | Seeds late | What it costs |
|---|---|---|---|
| As before | 6.4 | 55 | |
| When an answer's first page is late | 4.6 | 14 | |
| When two in a row are | 4.0 | 11 | |
| And not for one silence; asking again after 125 ms | 3.5 | 0 | a start builds a queue of 500 ms, not 400, and a test of queues fails |
| For a page 125 ms late; not for one silence *between answers* (`9caef18`) | 3.5 | 2 | a line's start on four times its capacity builds 553 ms, not 347 |
| **The same after a loss, and otherwise for an answer 50 ms late** | 3.6 | 1 | that queue is 389 ms |

Lateness is now measured from the quickest answer seen, so that distance does not pass for a queue. We had taken a passing test for a property of the system. A test with one seed and a limit on time says little until it has been tried with others, and we have done that only for these two and for the tests of the surge.

## What is worse, or still wrong

- **A copy may never catch up on a steady round trip of 200 to 240 ms.** A fifth review cut one off for 10 s, and healed it onto such a network, with no loss or jitter. After 200 s about 11,200 of its 11,500 sensors were still `stale`, and often a peer's were too.
  It did not happen at 190 ms, or with 20 to 30 ms of jitter. Once the sensors stopped changing, all 24 runs converged within 67 s. The fault is older than the new pace, but one case is worse: at five times the changes `e4b8c50` caught up in 2 to 3 s, and six seeds of six now have not after 300 s.
  We suspect that heartbeats' own delays make the round trip pass for 250 ms, and have not shown it. [The carousel](a-carousel-for-displays.md) later mended it.
- With a 200 ms round trip and 2% loss, a restarted copy has every sensor after 6 to 59 s. It was 6 to 17.
- One restart on a line capped at 1.5 times its traffic keeps the queue over 200 ms for 4.0 s, where it was 2.4. Of 28 capped cases, the peak is a tenth or more higher in four, and that much lower in six.
- Before and now, a line that starts on less than twice its healthy capacity builds a queue of 1.5 to 2.5 s, if nothing drops it.
- Before and now, a starting copy that hears nothing for about 700 ms serves without the sensors that it lacks. They are `bad` until they come.
