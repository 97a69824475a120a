# A stop over OPC UA was dropped at a restarted copy

**Found by** an outside test, with one copy away and the client's restarted.

**It showed** as `BadOutOfService`, and a pump that ran on. Over HTTP the same copy stopped it.

**Cause.** The adapter did not ask a copy that was catching up, since it took every 503 to leave the outcome open. But such a copy passes stops to the holder.

**Fix.** It always asks, and reads from the refusal whether anything may have changed, as the commands do. Writes also no longer share their 16 calls with the same token's reads, which may each wait 3 s for its rate.

**Test.** `a_refusal_that_changed_nothing_is_told_from_one_that_may_have` holds the answers, and the outside script the whole story.
