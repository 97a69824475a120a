# An id that was used again answered `done`, and nothing ran

**Showed.** After 90 minutes of running, with a gateway's restart and either a blackout or a copy that had been away, a new request under an old id got the first dose's `done`.

**Cause.** An id does not age on a disk. A restart began its time again, and the peers then copied it.

**Fix.** What a starting copy finds on a disk is marked as recovered, and goes to no running copy. Witnesses then give each id its true age, and those that they lack are dropped, as an empty disk would lack them. Without witnesses all are kept, or a dose could run twice. The log is rewritten every five minutes while it holds ids, which saves their ages.

**Test.** `stories::old_ids`.

**Tried.** At first a copy could drop an id that its witnesses did have. It had asked them while they were starting too, took their ids for recovered, and later asked only for changes. After a blackout, two copies of four that could not hear each other lost every id for good. A copy that catches up now counts all its ids as changed.

**Cost.** That rewrite. A restarted copy that has ids always fetches a whole snapshot. A blackout still lengthens an id's time by up to five minutes, and time without power does not count.
