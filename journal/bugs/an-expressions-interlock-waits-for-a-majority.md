# An expression's interlock waits for a majority

**Found by** an outside test.

**How it showed.** No write could be saved. One that set the interlock `ESD * 2 > 50` got its 503, and the pump ran on. With `ESD > 25` it stopped.

**Cause.** No value of an expression's operand counted as a halt.

**Fix.** `baton check` refuses such an interlock unless its point has `stops = false`, since [the file defines a stop](../decisions/the-file-defines-a-stop.md).

**Test.** `interlocks_that_disagree_or_have_a_point_in_an_expression_are_refused_with_the_edit`.

**The attempt, which was undone.** An expression of one point was worked out for the written value, and treated as a plain comparison is: it halted, pinned and lifted alike. That cured this story, but an outside test found [two stops that it broke](an-expression-unmakes-a-halt.md).
To let an expression halt and never lift would spare those. But then a write that clears it would have no witnesses, and nothing would say whether it came before or after an unsaved halt.

For an expression of several points, such as `ESD > LT`, whether a value halts depends on readings that a cut-off copy may lack, and changes from cycle to cycle. Two ways were weighed, and neither was built:

- The copy judges by its own readings. With an old one, it would carry out an unsaved write that lifts the interlock.
- The holder judges in its step. Pins, spent keys and witnesses all ask the value alone whether it halts, so each would need another rule, and every write of every operand would need witnesses.
