# Sharing a congested network

*These streams have since been replaced by [a carousel](a-carousel-for-displays.md).*

**Problem.** The planes share no socket or thread, but they share the wire. The congested network loses 10%, adds delay, and caps all traffic at
1.25 times the healthy rate. The first drill on it collapsed: a line offered 654 kB/s against 228 in health, and a third was dropped at the shared queue.
Nearly all the excess was the point plane's, and the leases paid for it. Every test of the plane alone had passed, because none had a cap.

## What multiplied the traffic
- After one lost page a copy dropped every later one, and asked on each tick for everything since. One loss cost several scans, several times.
- After 300 ms without its gateway a copy asked every peer for the same pages.
- Writes retried after 40 ms, on round trips of about 100.

## What changed
A copy keeps pages that follow a gap, and the origin resends only the lost ones from its last 48. One question is outstanding for each stream, and its
size follows what was just delivered. Writes wait two measured round trips. The query's number is the asker's clock, so measuring costs nothing.

| One line, kB/s | Healthy | Congested, before | After |
|---|---|---|---|
| Gateways' pages | 104 | 332 | 125 |
| Points between copies | 54 to 60 | 230 | 67 |
| All traffic | 222 to 228 | 654 | 257 |
| Dropped at the queue | | 34% | 4.8% |

On four lines, lapses of a lease in 15 s fell from 86 to 1. In 20 s they lost 457 cycles, and 464 with the cap lifted: what is left is the links.

Sending only every third scan was rejected on paper. Changes are spread over thousands of sensors, so three scans together are nearly as large as three apart.

The window's growth was tried at one and two datagrams a question. Catching up at 10% loss took 5.2 and 3.4 s (one seed), with the same steady traffic. Two stayed.

## Then restarts
A scheme that slows down only on loss keeps the queue full for as long as it has work, and a restarted copy has 400 kB of it. So when over 15% of scans
are lost, a copy asks for one page every 300 ms, and after 5 s serves without the remaining sensors. Control matters more than display.

| Four lines, power cut to every holder, 12 failures a run | Back to serving | Needless takeovers |
|---|---|---|
| Window only, two runs | 18.3 s, 16.5 s | 8, 2 |
| With the trickle | 5.8 s | 0 |
| Window only, cap lifted | 4.4 s | 0 |

These runs came before a fault in the harness was mended, which stalled its relay for some 28 ms at each restart. Read them as a comparison only.

The 15% is a judgement: above what a poor link loses by itself, below what the leases are known to stand. On a link that always loses more, a restarted copy
would take about half a minute to show every sensor.

The estimate at first counted every page from a gateway. Answers to fetches then hid the lost scans, just when the copy was fetching most; a story caught it.

All of these ran on a machine busy with other work:
`baton bench --lines 4 --copies mixed --case steady,power-cut --network congested --takeover fence`.

## Sixty lines: not growing is not enough
All of the above was tried on four lines. On sixty, with every holder killed and restarted at once, gaps reached 15 s. Part of that was the
harness (see [injecting faults](injecting-faults-from-outside.md)), but counting bytes by kind on twelve lines showed a plant with no slack: it sat
just under the cap when steady, and far over it for eight seconds after the restarts. The lease plane needs a fifth more under loss, and
a takeover needs more again, so somebody has to send *less* than in health.

| kB/s a line, 12 lines; healthy 288, cap 360 | Steady | Worst second after the restarts | Back to serving |
|---|---|---|---|
| Trickle above 15% loss, live pages always | 314 to 334 | 479 | 7.9 s |
| Four scans' changes sent together | 286 (one second seen) | 570 | 7.0 s |
| **No live pages above 5.5% loss: the copy fetches its stalest page four times a second** | 233 to 237 | 282 | 5.5 s |

We built the second row hoping that the paper argument above was wrong, since control's inputs change in every scan. It was right. The saving was
small, each lost page was larger, and a restarted copy still began with full windows, having no estimate of its own yet. So a gateway now also tells a
new copy that the others find the network congested.

The price is that on a network that loses a tenth of its packets, displayed sensors can be old enough to read `stale`. Control's inputs travel apart
and are not affected. The first version stayed in the trickle for seconds after the network had healed, which two tests caught; now 32 scans
in a row without a loss bring the live pages back.

Still there: when congestion *begins*, both planes take about two seconds to learn it, and offer up to 460 kB/s meanwhile.
