# A survivor's write lifts no halt

**Found by** reading the code, and by 1 simulated storm of 600.

**How it showed.** A survivor took a write that cleared an interlock, and control set the interlock again. Either the halt was an unsaved one from before the token. Or it was the survivor's own, and the gateway was cut off until the write had been merged.

**Cause.** Such a write had no date, so it could lift no pin. It was excused only for a survivor's halt, and only if it came straight from the survivor.

**Fix.** It is dated while its token lasts, and then follows any halt of an earlier epoch. A merge follows a survivor's halt by its serial. A merge that control never had from its survivor still yields to a majority's unsaved halt.

**What was left.** An independent reading ruled that a bug if the halt is from before the token, and the survivor's control had it. It is `a-merged-write-yields-to-an-earlier-halt`, and `a_survivors_write_lifts_a_majoritys_halt_though_control_gets_it_only_once_it_is_saved` shows it. Twelve variants of that story were tried, and one shows it.
A merge names its token by number, and a pin names its step by epoch, so control cannot order the two. To let every merge win would undo a halt that came after the token. The merge could carry its token's epoch, which changes the log's entries. [Overrides](../decisions/whatever-goes-round-the-log-is-an-override.md) ended it: a stop and a survivor's write now have ids in one order.

**Test.** `a_survivors_write_lifts_a_halt_that_could_not_be_saved_before_its_token` and `a_survivors_write_lifts_its_own_halt_though_control_gets_it_only_once_it_is_saved`.

**Cost.** None.
