# One slow clock deletes the others' history

**Found by** an outside test.

**Showed.** One machine came up five hours slow. The others dropped true history, and showed good samples of a night in which the plant was off.

**Cause.** They fetched its misdated seconds, which then counted toward `keep_hours`.

**Fix.** A history records by the clocks of a majority, so those seconds are never misdated. See [the design](../decisions/history-that-lasts.md).

**Test.** `a_clock_gives_way_to_a_majority_and_to_nothing_less`.

**Cost.** A small request to each other history every 5 s.
