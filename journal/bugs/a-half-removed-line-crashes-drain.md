# A drain panicked on a half-removed line

**Found by** an outside test.

**How it showed.** `line remove` had failed on a silent rack, after unlisting the copies. `baton drain` panicked.

**Cause.** It took the first copy's answer without looking whether there was one.

**Fix.** It says to finish the removal.

**Test.** The finder's script alone.

**Cost.** None.
