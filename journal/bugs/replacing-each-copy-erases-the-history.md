# Replacing each copy erases the history

**Found by** an outside test.

**Showed.** Each host was replaced in turn, with a wait for `healthy` between. All history was gone.

**Cause.** A history said that it was ready from its start, and nothing told of what it had yet to fetch.

**Fix.** It is not ready until it has all that each running history has. A mere trouble would not do, since the line stays healthy beside one. Nor does `baton apply` let a running history go before one that stays is ready. See [the design](../decisions/history-that-lasts.md).

**Test.** `a_healthy_line_has_its_past_at_a_new_history_and_one_that_is_alone_says_what_it_lacks`, `revisions_that_replace_every_copy_keep_the_past`.

**Cost.** `healthy` comes a second or two later after a history's start, and up to four hours later after a lost disk.
