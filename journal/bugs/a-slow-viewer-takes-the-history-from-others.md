# A slow viewer takes the history from others

**Found by** an outside test.

**Showed.** A viewer left twelve large exports unread, and an operator's got 503.

**Cause.** All tokens shared one pool for unsent answers.

**Fix.** A token that has 32 MiB unread gets 429, and has only two places in the queue.

**Test.** `a_token_that_leaves_answers_unread_is_refused_before_any_other`.

**Cost.** The pool is 250 MiB, for 200. Five or more tokens together can still fill it.
