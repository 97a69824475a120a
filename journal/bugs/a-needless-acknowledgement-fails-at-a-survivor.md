# A needless acknowledgement fails at a survivor

**Open. Found by** an outside test of [the fix that saves every key](a-repeat-acknowledges-a-later-trip.md), which caused it.

**It showed** as 503 after 1.8 s, for a keyed acknowledgement of an alarm that awaited none. It used to get 200.

**Cause.** Its key must be saved, so that a repeat acknowledges no later alarm, and `enter_in_alarms` asks a majority for that.

**Fix.** None was tried. A survivor could keep that key with its writes. The earlier fix stays, since to acknowledge an unseen trip is worse.

**Test.** None yet.
