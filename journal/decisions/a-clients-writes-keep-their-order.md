# A client's writes keep their order

**Problem.** An OPC UA client may send a write before the last has its answer. A write of 401 values opened a valve, the one behind it shut it, both were `Good`, and [the valve stayed open in 5 rounds of 40](../bugs/an-opc-ua-stop-passes-its-start.md).

There are three places where the second can pass. Each write is an HTTP request of its own. The copy holds some writes back, behind an older one of the same point. And the log lets a small request pass a large one on purpose, and sends a lost one again by itself.

| Option | Outcome |
|---|---|
| The adapter waits for each answer, for a while | Built and undone, with four regressions. Three lost a stop |
| The copy waits for each earlier write to be saved | Not built. On disks that take 100 ms, a row of 76 setpoints would take 7.6 s, and has one |
| The adapter merges waiting writes into one batch | Not built. One refused value would refuse its neighbours, and a row of one point cannot be merged without dropping a pulse |
| Number the writes, and hand them to the log in that order | The first plan, and a wrong guess: the log promises no order among open requests |
| **The same, and the log proposes a write only once the one before it has its entry** | Chosen |

**Decision.**

1. The adapter numbers a connection's writes, and sends each at once (`opcua/src/stream.rs`). Nothing waits there, so a hang-up or a row costs no more than it did.
2. The copy hands them in by their numbers (`node/src/copy/service/streams.rs`). A write waits for a missing one for 200 ms at most, or a third of its time. The latecomer is then refused whole.
3. The log proposes a write once the earlier ones of its stream are in its log, or have ended. That takes a round trip to the leader, and no sync. A new leader starts the chain afresh, so the order outlasts an election. Nothing new is sent or stored.
4. A late stop is never refused: the stops of a latecomer are saved alone. That can stop what its client has since started, which is the safe way round.

A stop that waits in the log behind a large write goes to the holder after half its time, as any slow stop does.

**What the first build missed.** A write that could lift a halt waits for its witnesses, and a later halt of that point refused it, stop and all. An outside test left a pump running in 8 rounds of 20. Within one stream the later halt now waits its turn.

**Numbers.** In the simulator, 16 writes that wait for stalled disks are all saved within 20 ms of the disks' return, at the leader or a follower. So a row still shares its syncs.

**What it does not order.** Writes on two connections, even of one session. And an earlier write that is refused does not refuse the later ones: values that belong together go in one request.
