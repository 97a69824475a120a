# A dead gateway blocked an edit of another unit

**Found by.** An outside test of an earlier fix.

**Showed.** It had let go of an output before it died. After the copies had restarted, `apply` asked for `--isolated`.

**Cause.** Copies kept [its word](../decisions/a-change-counts-on-the-nodes-word.md) only in memory.

**Fix.** Each saves the words that owe nothing, in the file `leftovers`. If that is lost, the command refuses as before.

**Test.** `a_gateway_that_let_go_and_died_blocks_no_edit_after_the_copies_restart`.

**Cost.** An idle thread in each copy, and a small write for each gateway and revision.
