# Behind a deep queue

*Partly replaced by [the carousel](a-carousel-for-displays.md): how sensors are fetched.*

**Problem.** [The point plane makes room](sharing-a-congested-network.md) when it sees loss. A deep queue loses nothing, and only delays. We counted the plane's bytes on virtual time,
for five copies under the standard load, as a multiple of their healthy traffic:

| Delay each way, ms | 100 | 200 | 300 | 500 | 700 | 1,000 |
|---|---|---|---|---|---|---|
| Before | 1.28 | 1.53 | 1.67 | 2.22 | **2.67** | 0.94 |
| With the first step below | 1.28 | 0.46 | 0.45 | 0.40 | 0.37 | 0.16 |

A second of delay, which is what we had meant to try, looks harmless: no query is answered in time, so no write gets further. The danger lies below it. With room for 1.25 times
the healthy traffic, **one stoppage of 500 ms left a queue of up to 3.7 s** that took half a minute to fall, and longer stoppages one that did not. With real processes (`baton drill deep-queue`) the plant stayed dark.

## What it took
Heartbeats now echo each other's clocks, so the round trip is known without writes. Only the shortest counts, since one slow peer is no queue. Each step after that was found by
the one before it failing.

| Step | What happened |
|---|---|
| Behind a queue, sensors trickle and retries wait two round trips more | The queue drained, and the fetching of what had been missed filled it again |
| Afterwards, fetch single pages, and pause after a slow one | A pause of 250 ms left five copies with 200 ms of queue. With 500 it stayed at its healthy level. **The real plant was still dark** |
| Refuse writes, and send only at ticks | A failed write comes back at each other copy, which virtual time had left out. Points between copies fell from up to 226 kB/s a line to about 50, but swung back every 3 s |
| Keep making room for a few seconds afterwards | The lines recovered. They need the room most just when the queue has gone, to elect holders |
| Let sensors yield sooner, at 250 ms, and halve a fetch whose answer was queued | A takeover just after the recovery had taken 2,017 ms. It failed once more, at 2,622, until sensors came back later than writes |

The drill then passed twelve times running on one and six lines, and once on sixty. Lines take 5 to 15 s to come back.

## Wrong turns
- **Quiet heartbeats lie unread** for up to a tick at each end, so an idle line with a round trip of 120 ms could measure 320. The plane's random faults caught copies
  that did not converge. A network that seems slow is now timed with heartbeats that wake their readers, before anything is done about it.
- **Single pages were resent in the order in which they were lost,** two a second, so a copy stayed seconds behind (seed 1501). It now asks for fresh ones.
- **A first window of four pages,** to soften a blackout, made catching up on a lossy network too slow for two stories. It was taken out.

## What is left
The first paragraph has [since been mended](../bugs/a-line-never-leaves-its-own-queue.md).

The lease plane is now the larger part. At round trips of 0.3 to 1 s it sends 200 to 380 kB/s a line, against 62 in health and a cap of 365, while the point plane sends 50 to 130.
Elections succeed but their commands come too late, and each new fence lets a gateway repeat its scans ten times more. That is why recovery is slow, and the drill's last takeover has little margin.

Below 250 ms nothing backs off, and five copies send up to 1.28 times their healthy traffic. We think that is anti-entropy: digests never agree while writes are in flight.

The price is that writes are refused on a network with a round trip of 400 ms, where they used to be saved, and for two seconds after. With only a quarter of the network to spare,
displayed sensors take about half a minute to be current again.
