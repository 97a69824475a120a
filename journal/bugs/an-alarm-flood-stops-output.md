# A flood of alarms stops output

**Showed.** With 10% loss, 900 alarms rose in one cycle. Output stopped for 2 to 14 s, just when the plant was upset.

**Cause.** All of their replies went in one command of 40 datagrams, which was lost if any one was. Every successor computed the same.

**Fix.** A step runs alarms only until they have changed 450 words, and the next goes on from there (`AlarmQueue`). That bounds timers and dead
sensors as well as replies. An alarm that waits is still watched, in two bits, so a short excursion is not lost. Those that other blocks watch have a
queue of their own, and an operator's order does not wait. That queue at first had the same room, so with over 35 such alarms an interlock waited.
It then had room for 500, and [now none of them waits](thousands-of-trips-are-late.md).

**Test.** `a_flood_of_alarms_on_a_lossy_network_stops_output_for_under_two_seconds`, in which the longest gap with 2,000 alarms was 0.63 s, and
`crates/control/tests/line/floods.rs`, with `no_interlock_waits_when_five_hundred_alarms_with_interlocks_rise_together`.

**Cost.** About 280 alarms a second change state at one gateway, and the journal dates each when its turn comes.
A second wave that begins while its neighbours wait is timed from later.

**Tried.** With no limit for watched alarms, 9,900 that rose together were never raised, even on a sound network. That was before patches were deflated.
