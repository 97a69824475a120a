# A survivor's saved write is said to have given way

**Found by** an outside test of the fixes.

**How it showed.** The record and a repeat say that a survivor's write gave way, though it was saved, if thousands of its writes are being saved and its point is written again meanwhile.

**Cause.** A slip is judged by its point's present value, which may be several entries after its own values were merged.

**Fix.** None yet, and none was tried. Only what the merge or the survivor noted as beaten should count.

**Test.** `a_saved_write_is_said_to_have_given_way`, which is expected to fail.

**Cost.** None.
