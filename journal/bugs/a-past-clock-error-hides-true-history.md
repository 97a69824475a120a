# A past clock error hides true history

**Found by** an outside test.

**Showed.** A clock was 25 s fast for ten seconds. Later seconds were answered with old values, as good.

**Cause.** Of two recordings of one second, the first won.

**Fix.** One wrong clock is outvoted. If most are wrong, the steps of the clock decide which recording is believed. Letting the later always win would hide true history behind a slow clock. See [the design](../decisions/history-that-lasts.md).

**Test.** `seconds_that_a_wrong_clock_claimed_are_answered_truly_once_it_is_right`.

**Cost.** Both recordings take room until they expire.
