# A beaten write was called saved

**Fixed.** Test: `a_write_is_known_to_be_beaten_…` in `log`.

**Found by** an outside test.

**How it showed.** A survivor's keyed write gave way to a saved one, and over 1,024 keyed writes had followed it. Its repeat got 200, though it was never saved.

**Cause.** Only the newest keys go with a table's values. The entry that brought the rest knew of nothing that was beaten.

**Fix.** The log remembers the beaten writes as it does keys. To send first the keys that could be beaten would have needed no new format, but 5,000 of them do not fit beside their values.

**Why the tests missed it.** It was known, and only the journal said so.

**Cost.** A new part of the stored state, which is left out while it is empty.
