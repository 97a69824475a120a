# `baton act` calls a used id done, as if it had run now

**Showed.** With an `--id` that had been used, and no copy in reach for half a second, the command printed `done` with no `repeat`. Nothing had run.

**Cause.** It believed `repeat` only in the answer to its very first request, and counted requests that no copy had taken.

**Fix.** It believes the first answer, unless an earlier request may have had an effect. One that was not sent, or was refused with nothing changed, has had none.
After one that got no answer, a copy says `repeat` whoever gave the id first, and the command warns that it cannot tell.

**Test.** `a_used_id_is_called_a_repeat_though_the_first_request_was_turned_away`.

**Cost.** None.
