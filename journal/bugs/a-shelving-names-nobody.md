# A shelving named nobody

**Found by** an outside test, which operated a plant in Chromium.

**It showed** as "Shelved", with no name, among the records of alarms.

**Cause.** A process alarm is shelved by a write, whose record was listed only among the writes, as a bare number.

**Fix.** That record is of the kind `shelving`, as an acknowledgement's is of its own, and says for how long.

**Test.** `the_records_are_found_in_any_case_and_say_what_changed_from_what`.
