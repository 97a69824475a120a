# A console with no server of its own

**Problem.** An operator needs the console most when copies are dying, so it must not depend on any one of them, and watching must never
cost the line a cycle. Timings here are rough: they were taken on a machine that was busy with other work.

## The browser does the gathering
A copy could have gathered the plant's statuses, but it would need every line's credentials, would do that work on the thread that saves
writes, and would take the console with it when it died. So copies only serve files and a list of addresses, and the page calls them all.
Any origin may: the API takes no cookies, so a foreign page has nothing to ride on. A service worker keeps the files for a reload.

A browser keeps only a few hundred connections, so 600 lines cannot each have a stream. One call to one copy describes a whole line, and
only bad news is checked with the other copies.

**That collapsed at 600 lines, and only a screenshot showed it.** Each line had its own timer. Calls queued inside the browser until they
timed out, each timeout was bad news, and bad news asked all the other copies: 599 of 600 healthy lines showed as not answering. A test
run in the same minutes had got past its check of "600 of 600". Now 24 workers take the lines in turn, so a slow browser asks less often
instead of more, and the page says how often. With 600 made-up lines on 2,400 real sockets, the first full picture takes 7 s, a round 3 s,
and the script's part of a redraw 26 to 39 ms. A unit's loops redraw in 3 ms. The 50,000 points load in 0.25 s, and a search takes 3 to 18 ms.

There is no library. Views are functions that return trees, 50 lines patch the page from them, and a trend is an SVG path.

## A stream that queues nothing
The usual design gives each watcher a queue, and must then decide what to do when it fills. Here the stream is pulled: when the socket has
room, the watcher compares its points with what it last sent. A client that stops reading stops costing anything, and later gets the present
and not a backlog. Comparing also catches a value that goes stale, which no change of version announces. All watchers share one beat, which
stops when the last one leaves. The price is that it samples, and can miss a brief value.

`baton bench --lines 8 --copies mixed --case steady,kill --seconds 15`, in turn without and with `--watchers 10`:

| Watchers a line | Gap of 24 kills, p50 / max ms | Cycles lost | On time | Cores, copies |
|---|---|---|---|---|
| 0 | 168 / 175 | 0 | 97.7% (the machine itself was 28 ms late) | 0.60 |
| 10 | 168 / 172 | 0 | 100% | 0.72 |
| 0 | 167 / 177 | 0 | 100% | 0.60 |
| 10 | 166 / 171 | 0 | 100% | 0.72 |

So a watcher of 100 points costs about 1.6 ms of CPU a second.

## Gateways tell the history
A copy cannot say how long a gap was: the old holder is dead, and the new one did not see it begin. A restarted copy knows nothing at all.
A gateway sees both ends on one clock, and outlives holders. So each command carries one more field, why its sender was elected, and the
gateway sends its last 24 holders to every copy after a takeover and every 5 s. It sends ages, never times. A test holds the gap that it
tells to exactly the gap in its log. Nothing reads this but displays.

## The system's alarms are not points
Process alarms are saved points, which is why they survive. But "the majority is lost" cannot be saved, and nor can its acknowledgement.
So each copy derives the system's alarms from what it sees, and a browser acknowledges them for itself. Two operators must each do so.

## What looking changed
- Stale values were struck through, which made them hardest to read in an outage, when they are all that there is. They are now italic, with a label.
- A cut-off copy calls everything stale, so trends went blank just as the safe state moved the plant. They now go on while the sensor is still heard.

## What the drill of control's state found
`control-state` failed on its first run, for two reasons.

- **A bug.** Over three takeovers a ramp rose 0.11 °C instead of about 0.24. A new holder takes a ramp up from the last *published* value,
  which lagged by up to a deadband. The unit test had one takeover and a tolerance of two deadbands. With 50 takeovers in 40 s the ramp made
  0.5 °C of its 4. Ramps are now published exactly, and that test allows 0.01 °C.
- **A wrong claim.** It expected manual outputs and a cooled reactor to outlast a power cut of the gateways. But the simulated process lives in
  the gateways, and starts again at rest. Those claims are now made across a power cut of every copy, and the rest across one of every node too.
