# A history cannot mend from new machines

**Found by** an outside test.

**Showed.** The other copies got new addresses. The remaining history then showed a hole that both could have filled, on a healthy line.

**Cause.** It trusted only the authority's certificate of its own copy's day, which covers no later address. Nor was a failure to fetch reported.

**Fix.** An adapter gets the certificates of all its line's copies. A history that cannot reach a running copy is not ready, and then takes up new credentials.

**Test.** `a_history_trusts_the_authority_of_a_copy_that_came_later`.

**Cost.** That history starts afresh once.
