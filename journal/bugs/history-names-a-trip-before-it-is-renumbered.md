# History names a trip before it is renumbered

**Found by** CI, in which `history_keeps_the_names_that_values_had` failed once.

**Showed.** A motor had tripped on `SP > 70`. A revision changed that to `SP > 75`, and for one second the history said that the motor had tripped on the new condition.

**Cause.** `.TRIP` names an interlock by its place in the list. Control renumbers a standing trip in its first step under a revision, which takes a scan and a write. History takes the new names at once, and samples each second, so it seldom fell between the two. With the gateway down, it always did.

**Fix.** A deed lists the motors whose interlocks an edit has renumbered. Such a motor's `.STATE` has no value until control has stepped under that revision. Until a second after that, a trip that names an interlock reads as stale, and as one by "an interlock that a revision has changed". History gets a bad sample.

The test of that showed one more fault. If control lost its state before that step, the trip kept its old number for good. Control now saves a bookmark once it has stepped under the edit, and a start that finds none takes a standing trip for a former interlock's.

| What was tried before | |
|---|---|
| A copy notes each standing trip as it feeds the history | It missed a trip in the last second before the revision |
| It notes them as it changes revision | A copy that restarted had forgotten. One that changed over late could note the new number under the old list, and then hide it for good. Live reads had the old number |
| The revision's entry rewrites the number | Not built. A gateway that has yet to change over takes that write, and would read it by the old list |
| A live read has no value | Not built. A backup would lose the trip |

**Test.** `history_does_not_name_a_trip_by_a_new_interlock_before_control_has_renumbered_it`.

The same run failed a test that freezes a paired writer and expects it to live. The freeze fell while a write was in flight, when the writer is rightly killed. That test now places its freeze between two commands.
