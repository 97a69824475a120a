# A repeated revision of a stopped line could not be rolled back

**Found by** an outside test.

**How it showed.** `apply --stopped` was killed, and repeated. `baton rollback` then said "Nothing changes", and left the edit.

**Cause.** The repeat made a revision that replaced the same files.

**Fix.** It replaces what the first replaced, as a running line's revision of the same files does. It still takes the next number, since two deeds must never share one.

**Test.** `one_that_has_been_repeated_is_still_rolled_back`.

**Cost.** None.
