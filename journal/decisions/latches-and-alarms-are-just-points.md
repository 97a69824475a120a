# Latches and alarms are just points

*Partly replaced by [the committed state](state-travels-with-the-command.md): where a latch lives.*

*Latches now live in [the committed state](state-travels-with-the-command.md), and reach these points as [replies](replies-and-orders.md).*

**Problem.** A trip, an acknowledgement or a shelf must survive a takeover and a blackout, and operators reach it through any copy.

**Choice.** No third kind of replication: each is a written point, which control writes as a client would. The alternative,
computed points, is lost in a blackout, and would need commands ("reset", "acknowledge") that control consumes, which a successor
could consume twice. So every point here is a *level*: control writes the first-out to `.TRIP` and the operator writes 0. The alarm
list is then a function of saved values, and is right even when nobody holds the line. These were reasoned choices, not measured ones.

## The races, and which way each falls
Registers have no compare-and-swap, so control and an operator can cross. Each case is arranged to fall on the safe side.

- **A trip cannot wait for its save.** Control acts on its own value at once, hides any other value of that point until it sees
  its own come back, and asks again every 2 s. A late "reset and run" from before the trip therefore starts nothing.
- **The holder dies between the trip and the save.** The gateway is the witness: a motor that reads back as off under an order to
  run is tripped, not started. The price is that a start ordered during a takeover needs a reset. 
- **The same, for a motor in automatic.** Its output is no witness, because it is rightly off at times, and at first it could restart
  unattended. Tripping every idle pump at each takeover was no cure, and nor was tripping only those that would start at once: the sump
  fills later. A saved "was running" point misses a trip while idle, and trips falsely after an ordinary stop. Commands already told the
  gateway which outputs an interlock forces, so tripped motors joined that list, and the gateway returns it with its read-back.
- **Counting a shelf down in the operator's own point** could overwrite an "unshelve". So control counts in a second point, and only
  ever writes 0 to the first. It saves the time 10 s *before* spending it, so successors can shorten a shelf but never prolong it.
- **A new holder may not have heard every gateway yet.** Treating an unknown interlock as tripped would stop motors at takeovers,
  so doubt lasts 2 s, in which nothing starts and no dose runs.

Three of these rules were removed in turn, and each removal failed the one test that tells its story. With the count forgotten at
a takeover, a five-minute shelf had 229 s left when it should have had about 90.

## The journal
A file on the holder would be split over copies, and lost with a disk. A ring of 500 entries in 1,500 written points replicates for
nothing, and an entry is in the same atomic batch as its change. It is short, and not proof against a client that writes to it.
Its times come from the holder's wall clock, so order comes from a sequence number.

## Cost
The line went from 3,981 to 6,401 written points. Loading it takes 628 KiB instead of 404, and one gateway's cycle 10 µs instead
of 4 (rough: a busy machine). A healthy line saves nothing, which a test asserts.
