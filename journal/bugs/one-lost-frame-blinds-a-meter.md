# One lost frame blinds a meter for 7 s

**Found by** a test of the fix.

**How it showed.** A serial meter that ignores unknown reads was bad for 7.7 s after one lost answer, and its interlocked pump stopped. Before [the list of overdue answers](../decisions/whose-answer-it-is.md) it was 0.7 s.

**Cause.** Eight ignored markers had to push the miss out of the list.

**Fix.** A unit that has answered reads, and never a marker, gets the old rule: one answer is thrown away. No proof is to be had from it.

**Test.** `a_unit_that_ignores_markers_is_sent_none_after_a_lost_answer`.

**Cost.** Such a unit can still be misread if it stays a request behind. A unit behind a bridge passes for one if it is dead when it is first sent markers.
