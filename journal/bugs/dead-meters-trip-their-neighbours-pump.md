# Dead meters trip their neighbour's pump

**Found by** an outside test.

**How it showed.** Two meters behind a bridge lost power, and the drive beside them had no heartbeat for over a second.

**Cause.** Turns went in order of arrival, so every request of the drive waited for a timeout of each meter.

**Fix.** Written units go first, and `baton check` counts what is left. See [Whose answer it is](../decisions/whose-answer-it-is.md).

**Test.** `a_written_unit_is_fed_between_the_misses_of_its_neighbours` and `a_watchdog_must_outlast_a_neighbours_timeout`.

**Cost.** A connection with three or more written units needs a longer watchdog, or shorter timeouts.
