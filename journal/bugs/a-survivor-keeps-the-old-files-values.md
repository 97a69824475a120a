# A survivor kept the old file's values

**Found by** the simulator, in 8 of its first 1,000 storms with edits of every kind.

**How it showed.** A revision changed a gain or an alarm's limit that nobody had written. A gateway took it up only once the majority was gone. The survivor then drove the new revision with the old value, while its reads showed the new.

**Cause.** A carried state keeps each setting, and the holder corrects those that differ from its log and file. A survivor corrects nothing, since the state may have a saved write that it lacks.

**Fix.** The carry marks a setting that has the old file's value and not the new one's. A survivor corrects those, if its log goes as far as the state and has no write of the point. One that is behind still keeps the state's value, and shows that. To correct every unwritten point instead would undo a saved write that an earlier survivor had brought from another gateway's state.

**The other failures** of those storms were the judge's. It took a renewal's version for a write that nobody made, and a sensor that awaits its first reading in a new unit for one that went back. It read a parent's position under the wrong layout, and carried the first revision's blank state into a later first step. It carried a state straight past revisions that the nodes had gone through. And it blamed a holder that was behind its state for an old file's value.

**Tests.** `a_survivor_takes_the_new_files_values_though_no_majority_has_driven_that_revision`, and `edits_of_every_kind_keep_every_promise_through_any_storm`.

**Cost.** A spare value of two bits in a state, under protocol 15 only.
