# An OPC UA stop waited behind its token's reads

**Found by** a reading of the code.

**How it showed.** A token's large reads could use up its time and its room. Its stop on another connection then waited, or got `BadServerTooBusy`.

**Cause.** A token had one queue and one room for all its requests.

**Fix.** A write of up to 4 KiB has its own queue, and room for 32 beside the rest. The adapter cannot tell a stop from another write, and letting one overtake those could put it before an earlier start.

**Test.** `a_stop_has_its_turn_and_its_room_though_its_users_reads_have_taken_all`.

**Cost.** A token that floods both queues gets more of the thread. One token's writes take their turns in order, since a stop that passed a start would leave its motor running.

**Still open.** A stop waits behind earlier reads on its own connection. An independent reading ruled that a bug: the server could read ahead a bounded number of requests, refuse the excess reads, and let brief writes pass reads. That has not been tried, and no test shows the wait.
