# A survivor's saved write is said to have given way

**Found by** an outside test of the fixes.

**How it showed.** The record and a repeat say that a survivor's write gave way, though it was saved, if thousands of its writes are being saved and its point is written again meanwhile.

**Cause.** A slip is judged by its point's present value, which may be several entries after its own values were merged.

**Fix.** The state already keeps the serial of each point's last saved merge. A slip has not given way at a point where its own write, or a later one under its token, was saved. Counting only the losses that a merge has noted would not do: a survivor drops a beaten value by itself while it has no leader.

**Test.** `a_survivors_saved_write_has_not_given_way_to_one_that_comes_before_its_key_is_entered`.

**Cost.** None.
