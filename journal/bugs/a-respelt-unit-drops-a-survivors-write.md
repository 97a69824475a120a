# A respelt unit dropped a survivor's write

**Found by** an outside test. A survivor opened a valve and died. The majority then changed that point's unit from `pct` to `percent`. The valve shut, though the plan said that nothing would move.

**Cause.** A point with a new unit is saved anew, and that beats an unsaved write. The plan's trial left those values out, since they read as before.

**Fix.** The trial saves them too, so the plan names the move.

**Still open.** The write is dropped, and neither its record nor a repeat's answer says so. To keep it, the log would have to tell a renewal from a write, which is a new format. And a respelling looks like any other change of unit, after which the number would be wrong.
Saving the holder's value with the revision was no answer: a state that is a cycle old could undo a saved write.

**Test.** `a_plan_names_the_move_when_a_new_unit_ends_a_survivors_unsaved_write`.

**Cost.** None.
