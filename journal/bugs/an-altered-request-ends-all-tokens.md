# An altered request ends all of a line's tokens

**Showed.** Someone with no key raised `newest` in `request.json`, and the arbiter signed it. Every later grant failed, because the line had used its last generation, or the gateways did not believe it.

**Cause.** The arbiter believed an unsigned number, and recorded it for good.

**Fix.** It signs neither token nor pass for a request that is over 16 generations ahead of its count, unless the operator gives the line's epoch with `--line-epoch`. The refusal does not print an epoch to copy. A survivor applies the sanity limit to a token before its ceiling takes it up.

**Test.** `a_request_that_is_far_ahead_of_the_count_gets_neither_token_nor_pass_and_uses_nothing_up`; `a_token_beyond_the_sanity_limit_never_reaches_the_ceiling`.

**Cost.** One more flag, after the records of more than 16 tokens are lost.
