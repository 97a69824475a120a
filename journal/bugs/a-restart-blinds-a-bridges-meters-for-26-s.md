# A restart blinds a bridge's meters for 26 s

**Found by** an outside test of an unreleased fix.

**How it showed.** Four meters behind a bridge ignored reads that they did not know. After a restart they were `bad` for 26 s, and an interlock stopped a pump.

**Cause.** [Every device now starts with an unknown answer overdue](a-late-answer-opens-a-lone-units-valve.md). It took eight ignored markers to forget that, and from the third each waited as a dead unit's probe does.

**Fix.** A unit with only one read needs no marker at a start: its first answer is thrown away, and any later one is to that same read. Those meters are back in 0.2 s.
Any other unit is given its usual read once both markers are ignored, and its first answer is thrown away. To do that at once was rejected, since a unit that queues requests could then swap two sensors.

**Test.** `a_meter_that_ignores_made_up_reads_gets_two_at_a_start_and_none_if_it_has_one_read`.

**Cost.** A unit with several reads that all look alike, and which ignores any other, still takes two timeouts of its connection at a start. An interlock on it can trip meanwhile.
