# A row of OPC UA stops leaves pumps running

**Found by** an outside test.

**How it showed.** The line drove, and could save nothing. Of 24 stops, only the first 16 or 17 were carried out.

**Cause.** Each write kept one of the adapter's 16 places for its whole second. The others never reached the copy.

**Fix.** No write waits for a place for more than a third of its time. Only the copy can tell a stop, and beyond a token's limits it takes stops and refuses the rest. A token's reads also left room for only 32 brief writes, and now leave room for 1,024.

**Test.** `every_stop_of_a_long_row_reaches_the_copy_while_none_is_answered`.

**Cost.** The adapter may open a connection to its copy for each write that waits.
