# A saved interlock is wiped by the next write

**Found by** an outside test.

**How it showed.** A written interlock was set, and cleared as soon as that was saved. The pump ran on.

**Cause.** A step takes all new writes before any block runs.

**Fix.** Interlocks, tracking and alarms test their condition after each write that the step takes (`Test::has_held`). A motor counts only those since it had its command. To keep the halting value for one more cycle was argued, and not built: it would tear a batch that clears the interlock and starts the motor.

**Test.** `pulsed_halts.rs`.

**Cost.** A holder keeps the last 32 writes of each such point. An expression's inputs have only those, and [not the log's last halts](a-snapshot-hides-a-pulsed-abort.md), since no copy can tell which of their values halt.
