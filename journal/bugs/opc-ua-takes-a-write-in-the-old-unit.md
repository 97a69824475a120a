# OPC UA took a write in the old unit

**Found by** an outside test.

**It showed** as a `Good` write of 110 °F that was saved as 110 °C.

**Cause.** The adapter learns of a revision up to 200 ms late, and its writes named no unit.

**Fix.** They name it, and the copy refuses them. See [What a revision keeps](../decisions/what-a-revision-keeps.md).

**Test.** `an_opc_ua_session_outlasts_any_revision_but_one_that_changes_a_unit`.

**Cost.** None.
