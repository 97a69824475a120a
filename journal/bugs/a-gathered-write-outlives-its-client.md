# A gathered write outlives its client

**Found by** an outside test.

**How it showed.** One copy shared its core with other work. A client hung up on an unanswered write, and saved a newer value at another copy. After 51 to 88 such tries, the old write replaced the saved one.

**Cause.** A copy kept the write for the beat, and then gave it the leader's newest number. That is sound only if it has just seen the client waiting. It asked whether the connection's task had dropped its waiter, and that task had not yet run.

**Fix.** A write is proposed at once, and only the leader keeps it, with the number that it had. Each turn asks the kernel about every waiting client's socket, in one `poll`, after the last message and before any proposal. See [the decision](../decisions/a-write-is-dated-once.md).

**Test.** `a_client_that_has_hung_up_is_seen_without_a_turn_of_its_task` in `daemon`. The simulator hands a hang-up straight to the replica, and so could not show this. In the rerun, 513 writes were given up and replaced, and none came back.

**Cost.** A follower takes a turn and sends a datagram for each gathered write. The syncs are as few as before.
