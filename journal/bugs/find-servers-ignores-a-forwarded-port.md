# FindServers ignored a forwarded port

**Found by** an outside test.

**It showed** as a URL that the client could not reach.

**Cause.** Only GetEndpoints used the address by which the client had come.

**Fix.** That address is now the server's first discovery URL in both.

**Test.** `an_opc_ua_session_outlasts_any_revision_but_one_that_changes_a_unit`.

**Cost.** None.
