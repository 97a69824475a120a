# Half of a row of stops were refused

**Found by** an outside test, which ran `baton set PUMP.CMD=stop` for 20 pumps on a line of 250,000 points.

**It showed** as 429 from every copy for about ten of them. Those pumps ran on.

**Cause.** The command fetched the whole catalog to read one word. That cost 2.5 s of its token's rate, and the stop met the debt.

**Fix.** [No limit keeps a stop out](../decisions/no-limit-keeps-a-stop-out.md). The command also asks only for the points that it names.

**Test.** `a_token_that_is_deep_in_debt_at_every_copy_can_still_stop_and_lock_out_and_nothing_else`.
