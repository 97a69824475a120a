# A survivor's write lost to one that it had seen

**Fixed.** Test: `a_survivors_write_wins_over_what_it_has_had_…` in `survivors_values`.

**Found by** an outside test.

**How it showed.** A survivor had a missed write of 80% from its gateway. The gateway restarted. Under the next token an operator replaced the 80 with 20. When the majority returned, the valve went back to 80.

**Cause.** A write's base was the end of the copy's log, or a state's position. The new state had only the survivor's own position, so the missed entry seemed later than the write.

**Fix.** A write's base is no earlier than that of any value in the survivor's table. That covers its own earlier writes too, which had the same flaw.

**Why the tests missed it.** No story wrote after both an inherited value and a lost state.

**Cost.** None.
