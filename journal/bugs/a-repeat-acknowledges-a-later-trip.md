# A repeat acknowledges a later trip

**Found by** an outside test of the fixes.

**How it showed.** A keyed acknowledgement that found nothing to do can acknowledge a later alarm when it is repeated.

**Cause.** With nothing owed, no entry is made, so the key is not saved.

**Fix.** None yet, and none was tried. The key should be entered all the same.

**Test.** `a_repeat_acknowledges_a_later_trip`, which is expected to fail.

**Cost.** None.
