# An acknowledgement covered later failures

**Found by** an outside test.

**How it showed.** With 51 bad sensors acknowledged, the next asked for no attention. Nor did a loop that faulted again within a second (`an-acknowledgement-covers-a-loops-next-fault`).

**Cause.** The watch for recurrences knew one cause for each alarm, and none of shared alarms or of loops.

**Fix.** Each alarm has a set of causes, and is raised again when that gains a member. A loop's cause is the version of the `.MODE` that control wrote. At first a cause had its point's id, so a revision that renumbered the points raised every trip again. An outside test found that, and it now has the name.

**Test.** `an_acknowledgement_of_an_alarm_that_many_share_covers_no_newcomer` and `an_acknowledgement_covers_no_later_fault_of_a_loop`.

**Cost.** None.
