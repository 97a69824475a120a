# A viewer's OPC UA reads get an operator's writes refused

**Showed.** Beside 6,000 small reads a second, about half of an operator's writes got `BadServerTooBusy`.

**Cause.** All users shared one limit on requests in hand, and a request kept its part while it waited for its own token's rate.

**Fix.** Each token has its own room for requests, and pays for the time that it takes on the adapter's thread (`opcua/src/shares.rs`). A request holds its room until the client has the answer, or the library has finished for a client that has gone.

**Test.** `a_viewers_flood_of_reads_refuses_no_operators_write`.

**Cost.** One token gets about a quarter of the thread, and has room for two reads of 65,535 points where all shared four.
