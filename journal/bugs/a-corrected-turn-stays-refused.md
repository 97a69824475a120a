# A corrected turn stays refused

**Found by** an outside test.

**Showed.** A mistyped `turn` was rolled back, and the device went on being shown as refusing writes.

**Cause.** Refusals pass to a revision with the same map, and that comparison left out `turn`.

**Fix.** It includes it.

**Test.** Only the outside script shows it.

**Cost.** None was found.
