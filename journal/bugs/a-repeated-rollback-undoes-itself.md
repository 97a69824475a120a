# A repeated rollback undoes itself

**Found by** an outside test.

**It showed** when `rollback --no-wait` said "run this again". That brought the bad revision back, and exited with 0.

**Cause.** A rollback applies the files before the last revision, and its own first step had become that revision.

**Fix.** A rollback notes its files in the plant's directory until a change is finished. If the line runs those, or the ones that it was leaving, a repeat finishes it. The note is only an intention: what the line runs is still asked of the line.
The first try only compared the running files with the note. It failed, since a change of nodes takes up its text last, and by then the line had forgotten the earlier one.
A mark in the revision itself would also serve a second directory, but could not say whether the command had ended.

**Test.** `a_rollback_that_is_run_again_is_finished_and_only_then_undone`, in `crates/baton/tests/commands/revised/questions.rs`.

**Cost.** None.
