# One bad reading moved an override in manual

**Found by** an outside test.

**It showed** as a floor of 0% that became 69% when its owner's meter was bad for 0.4 s.

**Cause.** An override in manual that had been given no `.MAN` followed the valve whenever its owner did not control.

**Fix.** Such a limit only gives way, and only to an operator, a device or the safe state. Simply to hold it would have reopened a valve that an operator had shut below a floor which nobody chose.

**Test.** `an_override_in_manual_with_no_move_never_closes_in`, in `crates/control/tests/line`.

**Cost.** None.
