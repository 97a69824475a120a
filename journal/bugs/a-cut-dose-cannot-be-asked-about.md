# A dose that a revision had cut could not be asked about

**Found by** an outside test, which renamed an actuator while it dosed.

**It showed** as 422, "this line has no actuator", which reads as if nothing had run.

**Cause.** Three places went by the new catalog. The request was checked before its id was looked up. The driver forgot the dose, and so dropped the gateway's word that it was cut. And the replica took no word of a dose without an actuator.

**Fix.** The id comes first, and the log compares the actuator by name. The driver remembers which doses were open at the last revision. The gateway tells each copy once, so if all miss that, the answer is `unknown`.

**Test.** `a_repeat_gets_its_first_answer_after_a_revision_has_narrowed_or_removed_what_it_names`.
