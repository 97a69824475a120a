# A made-up answer to a write's query ends a copy

**Showed.** The fuzzer for point messages, after 15,516 cases. An answer to query number 2^64 - 1 made a copy panic with an overflow. It takes a node's key to send one.

**Cause.** A copy believed an answer to a query that it had never made. That also counted as the peer's answer to every later query.

**Fix.** Such an answer is ignored.

**Test.** `an_answer_to_a_query_that_was_never_made_counts_for_nothing`, and the case is kept as the seed `highest-query`.

**Cost.** None.
