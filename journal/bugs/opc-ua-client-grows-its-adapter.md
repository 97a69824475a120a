# An OPC UA client can grow its adapter until it restarts

**Showed.** The guide admitted it. The ways that we found by reading the library: its record of each item that ended with its subscription, requests and answers queued without limit, the client's description in each session, a standard value of 100 kB asked for 65,535 times, and thousands of references kept for each unfinished Browse.

**Cause.** The library bounds the number of things in a request, and not what they cost.

**Fix.** It no longer has our items. Each request is weighed before it gets there, against its user's share (`weights.rs`, `shares.rs`). It is told nothing of a session that it would keep, and unfinished browsing is counted for each user.

**Tried.** Weighing a request by its bytes was not enough. Three viewers, on 24 connections, sent writes of 460 kB that decoded to half a million empty values each: the adapter grew to 650 MB, and an operator's writes were refused. A request now also weighs what it allocates, from the moment that it is decoded.

**Test.** `a_small_request_for_large_standard_nodes_is_refused`, and the others in `commands/opc_ua_shares.rs`. The slow leak has no test: the code that leaked is no longer called.

**Cost.** A session has 256 continuation points, where it had 5,000. The bound is for each token, at some tens of megabytes for its items and as much for its requests, so many tokens that all misbehave at once can still reach the adapter's limit.
