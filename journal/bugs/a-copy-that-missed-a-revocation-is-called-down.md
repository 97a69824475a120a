# A copy that had missed a revocation was called down

**Found by.** An outside test under faults.

**Showed.** In an outage, `status` and `grant` said to start a copy that was running.

**Cause.** It did not know the engineer's new token, and its 401 was taken for silence.

**Fix.** Both say that it runs, and to repeat the revocation, which delivers the list with the former token.

**Test.** `a_copy_that_refuses_our_token_is_not_taken_for_stopped`.

**Cost.** None.
