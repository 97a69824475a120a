# A revoked token's watch went on

**Showed.** Ann's watch ran on a connection that Bob's token had used first, as behind a proxy. Fifteen seconds after her token was revoked it still streamed. Revoking Bob's would have ended it.

**Cause.** A connection belonged to its first caller for ever, and only that one was checked.

**Fix.** It belongs to its latest caller, and counts against that one's connections. A watch also checks its own token at every beat, so it shows nothing that was written after the copy learned of the revocation.

**Test.** `a_watch_ends_with_its_own_token_whoever_used_its_connection_before`, `a_connection_is_its_latest_callers_and_counts_against_that_one_alone`.

**Cost.** None.

## A request that was begun before

**Showed.** The head of a read or a watch was sent, its token was revoked, and the body followed. The answer had values that were written after the revocation.

**Fix.** The token is checked again when the body has come, as it already was for changes.

**Test.** `a_request_whose_body_comes_after_its_token_was_revoked_is_refused`.
