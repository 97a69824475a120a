# One late answer swaps sensors for good

**Found by** an outside test.

**How it showed.** With `reads_at_once = 2`, one stall behind a converter that answers on its newest connection left four sensors with each other's values, as `good`.

**Cause.** Every batch had the transaction ids 0, 1 and so on. Single requests had the same fault on each new connection.

**Fix.** Ids count on. See [Whose answer it is](../decisions/whose-answer-it-is.md).

**Test.** `no_transaction_id_is_used_again_on_the_next_connection`.

**Cost.** None.
