# A survivor shows a beaten write

**Found by** the simulator: seed 32015017. It has not been tried on real processes.

**How it showed.** A survivor took a write of 93. A majority saved 99 a moment later. The survivor heard of that, and was killed with most other copies before its own write had been judged.
It came back under a new token, and control rightly used 99. But a read gave `unsaved: 93` and `last_known: 99`, and [the guide](../../docs/points.md#a-survivor) says that `unsaved` is what control uses.
That lasted until a majority judged the write, 2.4 s later.

**Cause.** It is deliberate in `Survivor::beaten`: readers get a write that would lose until it has been judged, and control does not. Nothing in a reading tells the two cases apart.

**The judge saw it by accident.** It objected when 93 gave way to 99, which is right, since 99 was saved later. It allows that only if 99 had been shown as `value`, and a restarted survivor gives it as `last_known`.
No check compares `unsaved` with what control uses.

**Fix.** With [overrides](../decisions/whatever-goes-round-the-log-is-an-override.md), readers and control ask one function whether a value still stands, so neither can keep one that the other has given up.

**Test.** `a_survivor_shows_no_write_of_its_own_that_control_has_given_up` runs the seed, whose draws have since moved. So `a_survivor_shows_the_saved_write_that_has_beaten_its_own` places the faults.
