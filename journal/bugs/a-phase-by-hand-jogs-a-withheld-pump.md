# A phase by hand jogged a withheld pump

**Found by** an outside test.

**Showed.** After a skip, a phase that was run by hand had its pump start at once, on the skipped step's command.

**Cause.** The loan's return and the phase's putting back came in one scan, and the first outranked the second.

**Fix.** To put a request back ends what was asked earlier in the scan, and the skip has left rest in the loan anyway. See [a request ends with its step](../decisions/a-request-ends-with-its-step.md).

**Test.** `a_phase_by_hand_finds_nothing_of_a_skipped_step_and_leaves_nothing_of_its_own`.

**Cost.** None.
