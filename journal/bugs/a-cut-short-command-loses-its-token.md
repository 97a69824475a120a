# A command that was cut short left the next ones without a token

**Showed.** `baton token revoke engineer` was stopped when it had changed the first of two lines. `baton rotate --after-theft`, which replaces that token in the same way, then failed, since the second line refused it.

**Cause.** The token is in each line's file and in `processes.json`, which cannot all be written at once, and nothing recorded that some were still to do.

**Fix.** The new token is first written to `next-token.json`. Whichever command opens the plant's credentials next finishes the change, and removes that.

**Test.** `a_command_that_is_cut_short_while_it_replaces_its_own_token_locks_no_later_one_out`.

**Cost.** None.
