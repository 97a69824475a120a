# A survivor's recipe was never saved

**Found by** an outside test. A survivor took 5,000 points, and its majority returned 240 ms away. After 40 s they were not saved, and the line was `healthy`.

**Cause.** The merge went by name, in some 300 kB, and began afresh every 1.75 s. Small merges overtook it. A second after the majority's return, control also went back to the saved values.

**Fix.** [The redesign](../decisions/a-survivors-writes-are-entries.md). Status now names unsaved values.

**Test.** `a_survivors_recipes_are_saved_over_a_long_link_before_its_later_setpoint_which_control_keeps`.
