# A reset starts a motor

**Showed.** `.CMD` = 1 was written to a tripped pump, and then `.TRIP` = 0. If both reached control in one step, the pump started.

**Cause.** All that arrived in one step counted as one write.

**Fix.** A reset moves the command's `Cutoff` to its own version. One batch has one version, so it may still carry both.

**Test.** `a_command_from_before_the_reset_starts_nothing`.

**Cost.** None.
