# A repeated stop was recorded twice

**Found by** an outside test.

**How it showed.** A stop got 503 and was carried out. Its repeat under the same key made a second record, and its answer lacked `repeat`.

**Cause.** The record of the unsaved stop had a key that the log could not connect with the write's. So a first request that landed late made two records too, with or without a key.

**Fix.** The record's key is now derived from the write's, and the log enters whichever comes first. A copy could not decide that, since the two may come through different ones. A repeat at the same copy keeps the time of the stop.

**Test.** `a_halt_that_went_round_the_log_is_recorded_once_whether_its_note_or_its_write_lands_first`.

**Cost.** One more look-up for each keyed request. A repeat that lands first through another copy gives the record its own time. A batch that has more than stops still has a record for each stop, and one for the whole if that is saved.
