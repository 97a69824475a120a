# An export fails after a blackout

**Found by** an outside test.

**How it showed.** With too few copies back, `export` said that the copy is catching up, though `get --last-known` showed the values.

**Cause.** It used the ordinary read, which such a copy refuses.

**Fix.** It asks for the last-known values if no copy answers that.

**Test.** `an_export_has_what_a_lone_copy_last_knew_after_a_blackout`.

**Cost.** None.
