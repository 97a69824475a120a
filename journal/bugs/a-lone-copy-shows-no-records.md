# A lone copy showed no records

**Found by** an outside test, in which one copy came back from a blackout.

**It showed** as `baton records` failing, just when somebody must decide on a token.

**Cause.** A search began with the log, which a copy that is catching up does not read from.

**Fix.** A search begins with the archive, in every state, and says `incomplete`. [Records are made once, and fetched](../decisions/records-are-made-once-and-fetched.md).

**Test.** `each_saved_change_keeps_its_one_record_at_every_copy`.
