# A revision hung up on every OPC UA client

**Found by** an outside test.

**It showed** as three servers that dropped their sessions when one gain changed.

**Cause.** A gain's span follows its value, and an adapter started afresh if its catalog differed at all.

**Fix.** The catalog is replaced in place, under ids that last, and so is the list of the other copies. See [What a revision keeps](../decisions/what-a-revision-keeps.md).

**Test.** `an_opc_ua_session_outlasts_any_revision_but_one_that_changes_a_unit`.

**Cost.** A removed point's description stays in memory until the adapter restarts.
