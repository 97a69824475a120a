# A survivor shows a beaten write

**Open. Found by** the simulator: seed 32015017. It has not been tried on real processes.

**How it showed.** A survivor took a write of 93. A majority saved 99 a moment later. The survivor heard of that, and was killed with most other copies before its own write had been judged.
It came back under a new token, and control rightly used 99. But a read gave `unsaved: 93` and `last_known: 99`, and [the guide](../../docs/points.md#a-survivor) says that `unsaved` is what control uses.
That lasted until a majority judged the write, 2.4 s later.

**Cause.** It is deliberate in `Survivor::beaten`: readers get a write that would lose until it has been judged, and control does not. Nothing in a reading tells the two cases apart.

**The judge saw it by accident.** It objected when 93 gave way to 99, which is right, since 99 was saved later. It allows that only if 99 had been shown as `value`, and a restarted survivor gives it as `last_known`.
No check compares `unsaved` with what control uses.

**Fix.** None was attempted, since it was found after the release was frozen. Why readers need such a write was not traced.

**Test.** `a_survivor_shows_no_write_of_its_own_that_control_has_given_up` runs the seed, and is expected to fail. A change to the judge alone would make it pass, and mend nothing.
