# OPC UA strangers hold up a client that has signed in

**Found by** full runs of the tests on a busy host.

**Showed.** Beside a hundred strangers whose requests are slow to decode, a client's write got `BadOutOfService` or `BadTimeout`. The adapter had been at work for over a second meanwhile.

**Cause.** A stranger's chunk passed two queues: one for a pause of a millisecond, and then one for the strangers' share of the thread. They gathered in the second, with their pauses behind them.
The share is counted in processor time, so on a host that gives the thread less than half a core it makes nobody wait. All that had gathered were then decoded back to back, and each step of a write waited for dozens of them.

**Fix.** A stranger waits for the share while it is still at the head of the first queue. So there is always a pause between two of their chunks.

**What failed.** [The same symptom was first put down to the test alone](an-opc-ua-test-fails-on-a-busy-host.md).

**Test.** `strangers_who_have_waited_for_their_share_still_leave_a_pause_between_them`. The story that showed it is unchanged.
With the adapter on one core beside one to four busy programs, a write took over four seconds in two runs of four before the fix. After it all four passed, and in the two that were timed the slowest of 1,228 writes took 0.66 s.

**Cost.** None.
