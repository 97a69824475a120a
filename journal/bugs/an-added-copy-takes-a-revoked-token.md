# An added copy took a revoked token

**Found by** an outside test.

**Showed.** `baton apply` added a copy with a history from an older directory. A revoked token wrote there, for good.

**Cause.** The new adapter's token went into the directory's old list. That list had the higher number and did not follow the copies', so neither replaced the other.

**Fix.** Each step of a change of nodes [starts from the copies' list](../decisions/the-line-is-the-truth.md), and gives them the result.

**Test.** `a_copy_that_an_old_directory_adds_gets_no_revoked_token`.

**Cost.** Two more requests to each copy at each step.
