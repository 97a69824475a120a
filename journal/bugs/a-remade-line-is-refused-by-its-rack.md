# A line that is made again is refused by its rack

**Found by** an outside test.

**How it showed.** After a start from a backup, a rack with `turn` took no command.

**Cause.** The new plant's epochs begin below the highest that the rack has seen.

**Fix.** A line that is made from a backup gets [a floor](../decisions/floors.md) from the date: one generation for every six hours since 2026. The arbiter counts on from there.
No guarantee rests on that clock. If the old line was ahead of it, a person clears the device's number, as before.

At first one token after a blackout put it ahead for six hours, as an outside test found. That went with [the rule that such a token opens a generation](../decisions/a-generation-is-noted-in-the-shares.md#how-it-failed). A reseed still does it, and so does a token for gateways that are all blank.

**Weighed.** An epoch in the backup: older backups have none, earlier releases refuse the key, and two lines from one backup would begin alike. A gateway that reads the device's number and goes above it: a replaced writer would do the same.

**Test.** `a_line_that_grows_by_the_runbook_moves_nothing_and_keeps_its_lock_outs`, and `an_arbiter_without_the_floor_of_a_remade_line_signs_above_it`.

**Cost.** Such a line's epochs have 15 digits.
