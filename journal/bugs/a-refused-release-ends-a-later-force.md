# A refused release ends a later force

**Found by** an outside test.

**How it showed.** A keyed release got 409, since its force had run out. The valve was forced anew, and the repeat of the release ended that force.

**Cause.** A key was spent only by a change. A refusal that the copy made by itself left no trace. The same held for a force, a shelf, an order to a batch, and a write that a later revision made valid.

**Fix.** The copy saves a final refusal in the log before it answers, as a key whose digest says which status it had. So no stored form changes. A force, a release and a shelf use the client's key itself, and the log turns the repeat away at any copy. A write and an order to a batch use a key that includes the body, since a corrected stop must not be refused for its key.

**Test.** `the_repeat_of_a_refused_request_changes_nothing_though_it_would_now_be_taken`.

**Cost.** A keyed refusal takes a round of the log, and one of the line's keys. A keyed write is hashed twice.

**What remains.** Without a majority a refusal [is now a 503](a-refusal-is-final-without-a-majority.md). And a copy that has yet to hear of a write's or an order's refusal can take its repeat.
