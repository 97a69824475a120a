# A point's range could not be subscribed to

**Found by** a new test of revisions.

**It showed** as `BadNotSupported` for a whole CreateMonitoredItems request, if one of its nodes was an `EURange`.

**Cause.** The items' first values pass through the decoder for requests, which takes only the structures that a request may carry.

**Fix.** It also takes a range, a unit, a named value and the server's status. None has a list or can hold itself.

**Test.** `an_opc_ua_session_outlasts_any_revision_but_one_that_changes_a_unit`.

**Cost.** None.
