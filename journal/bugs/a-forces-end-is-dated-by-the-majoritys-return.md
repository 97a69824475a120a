# A force's end was dated by the majority's return

**Found by** an outside test.

**It showed** when a token ended a force, and the majority came back 40 s later. The record said that the force had stood until then. One whose time ran out during an outage was dated so too.

**Cause.** Only the log's leader enters an end, and it used the present time.

**Fix.** It uses the earliest of the present, the end of the force's time, and the beginning of a later token at the force's section. The gateway tells every copy of those, as ages.

**Test.** `a_force_ends_on_record_when_it_did_and_not_when_a_majority_is_back`.

**Cost.** An end may bear the clock of the copy that took the force.

**What remains.** A gateway that restarts before the majority is back has forgotten the token. The end is then [dated as late](a-restarted-gateway-misdates-a-forces-end.md) as the force's time allows.
