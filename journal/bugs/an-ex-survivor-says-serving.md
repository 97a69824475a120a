# A survivor whose token has ended says `serving` without a saved write

**Showed.** A copy was cut off, missed a saved write, and was given a token. When that ended it went from `survivor` to `serving`, with the older value. So did one that a returning majority had fenced, before it had fetched what it missed.

**Cause.** A copy took its last look at a majority once in its life. A token only hid the state from before it.

**Fix.** A token calls for another look, and until then the copy says `provisional`. A look is begun only while a majority that has caught up hears the copy. Otherwise a former survivor among empty copies would keep every reader waiting, and a second `grant` with them.

**Test.** `a_survivor_whose_token_has_ended_says_serving_only_once_it_has_what_it_missed`, `a_survivor_that_hears_only_empty_copies_answers_at_once_after_its_token_and_takes_another`.

**Cost.** A `strict` line can now show `provisional`, and `SYS-PROVISIONAL`. `catching_up` would have hidden the plant from its operator just as the outputs stop. When a majority returns, readers there wait for a round trip.
