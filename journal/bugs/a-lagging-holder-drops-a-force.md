# A lagging holder drops a force

**Found by** the simulator: seed 32014675. It has not been tried on real processes. Release 0.2.0 has the same rule.

**How it showed.** A motor was forced on, and ran. Control was then handed to a copy whose queues between threads took up to 2.4 s, and the motor stopped. The next handover, 0.3 s later, started it again.

A story needs less. One copy is cut off from the log, a force is made and stands, and that copy takes over, by a handover or because the holder dies. The motor stops at once.
The other copies list the force as standing until the new holder's log has caught up, and then as forgotten.

**Cause.** A force has a seat in the section's state, so that a successor goes on with it before it has heard from the log. But `Forces::take_table` frees every seat that the holder's table lacks.
It runs whenever a step has a position in the log, even one before the state's own. So a table from before the force counts as its release.
A later holder takes the force anew if its table still has it as asked and the order's deadline has not passed. Otherwise it stays ended.

**The same cause** dropped a forced sensor and a bypass. And an old table brought back a force that had been released within its order's deadline, which started its motor again.

**Fix.** A step takes the table only if its position is at least the state's. A survivor is the exception: its table is empty on purpose, and a lagging one would otherwise keep a force that nobody can release.
The holder also passes a forced sensor's value to other sections, and asked its table whether to look for a force. It now looks in the state until it has every entry from before its epoch.

**Test.** `a_force_goes_on_under_a_new_holder_whose_log_has_yet_to_show_it`, and the three stories after it.
