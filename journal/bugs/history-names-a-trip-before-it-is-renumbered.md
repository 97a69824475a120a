# History names a trip before it is renumbered

**Found by** CI, in which `history_keeps_the_names_that_values_had` failed once.

**Showed.** A motor had tripped on `SP > 70`. A revision changed that to `SP > 75`, and for one second the history said that the motor had tripped on the new condition.

**Cause.** `.TRIP` names an interlock by its place in the list. Control renumbers a standing trip in its first step under a revision, which takes a scan and a write. History takes the new names at once, and samples each second, so it seldom fell between the two. With the gateway down, it always did.

**Fix.** As it changes revision, a copy notes which interlock each standing trip names. While the same write names another, history gets a bad sample with no value.
A first fix took that note as it fed the history, and so missed a trip in the last second before the revision.

**What remains.** A copy that restarts in that time has forgotten, and a live read of `.TRIP` gives the old number until control has stepped.

**Test.** `history_does_not_name_a_trip_by_a_new_interlock_before_control_has_renumbered_it`.

The same run failed a test that freezes a paired writer and expects it to live. The freeze fell while a write was in flight, when the writer is rightly killed. That test now places its freeze between two commands.
