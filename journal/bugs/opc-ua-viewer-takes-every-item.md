# A viewer takes every monitored item, or every session

**Showed.** After a viewer had made 250,000 items, an operator's first was refused. After 4,096 sessions nobody could connect.

**Cause.** Both limits were first come, first served.

**Fix.** Each token has room of its own for a whole line, and only borrows from a pool (`subscriptions/usage.rs`). A full table of sessions closes the idlest session of whoever has the most (`sessions.rs`). A revoked token's subscriptions end with it.

**Test.** `a_viewer_who_takes_every_item_that_it_can_leaves_an_operator_its_own`, and `a_viewer_who_makes_thousands_of_sessions_loses_only_its_own`.

**Cost.** A server holds 1,024 sessions, where it held 4,096, and a token 1,000 subscriptions.
