# An absent survivor's last change of an alarm is dated late

**Found by** an outside test, which saw a "cleared" dated 2 s late.

**It shows** if a survivor is away when the majority returns. Its last change of each alarm bears the time at which the next holder began.

**Cause.** That holder enters the state in which it finds the alarm, at its own time. The survivor's entry of the same change then gives way, since a change has one record, and that never changes.

**At first it stayed open.** No attempt was made. An entry would have to say that its state was only found, so that the true one could stand beside it.

**Test.** `an_absent_survivors_last_change_is_entered_with_its_own_time`.

**Ended** when [records came to be made where things happen](../decisions/records-are-made-where-things-happen.md). Its own record stands beside the one that says what the next holder found. The test is `an_absent_survivors_last_change_keeps_its_own_time_beside_what_the_next_holder_found`.
