# The simulator's devices had no clocks

**Showed.** A simulated watchdog tripped only when a story said so, and a write arrived at once or not at all. So no seed ever met a watchdog that ran out during a stall or a restart, or a write that came after its time.

**Fix.** Devices now look at their timers every 10 ms, once they are given a watchdog or a write is delayed, and [a judge watches what they do](../../checks/sim/README.md#devices).
The hazards `Watchdogs` and `LateWrites` strike only when they are named, so every recorded seed and story keeps its draws.

They showed two bugs, of which [the first](a-restart-puts-off-the-safe-state.md) has since been fixed, and [the second](a-write-undoes-a-watchdog.md) narrowed:

- **A restart put off the safe state**, in 2 of the first 300 seeds. A gateway counts its hold from its first start after the last command, and forgets how long its last life had waited.
- **A late write opens a dose's valve again.** Each command writes every output, so any of a dose's commands can be the one that is held up. The guide admitted that, but no test showed it.

**Test.** `stories/watchdogs.rs`, and `machinery_behind_watchdogs_and_late_writes_moves_only_as_it_was_asked_to`.

With the noticing of a trip, the shared hold or the ending of a dead life's dose taken out, the new judge failed seeds 0, 24 and 100. With them in, 4,000 fresh seeds passed.

**Cost.** None.
