# A pair's safe state

**Choice.** It stays with the devices' watchdogs. A pair that gives it itself was built, and taken back.

A single gateway gives the safe state after `hold_ms`. A pair does not, so a rack whose watchdog was never turned on keeps its pumps running. But a writer with no commands cannot tell dead copies from a partner that has taken over.

## The attempt

It is the commit "Have a pair's last writer give the safe state". Every paired device has a heartbeat, which can stand in for a permit:

1. After a hold with no command, the last writer sends each safe value just after a read has shown the heartbeat as it left it. That write must end within two timeouts of the read.
2. A gateway whose heartbeat may be the first for a hold then waits that long, before it looks at the outputs and writes them. The spare reads the heartbeat, to know when it need not.

A small model held, and found two writers without either rule. At a scripted rack the writer gave the safe state, and one that had missed a switch wrote nothing.

## Why it was taken back

- **It trades one promise for another.** A pair promises to write nothing without a permit but the end of its own dose, and the outside checker's first rule for pairs says the same. Both would have had to be weakened.
- A paused machine would have one more way to land a write after its partner's.
- The wait is about 0.1 s at the usual timeout. It falls on a line's first command, and on takeovers of over about 1.5 s, which are those with the least to spare.
- Two of 38 tests of paired links still failed: a new writer's first command was void after the old one had waited, and the spare made other requests than its one read. Nine had, before the wait was kept from casting doubt on the outputs.
- The watchdog is needed anyway, if the writer is dead too or has left a `one_connection` device. So only a plant that has not followed the guide gains.

This is a choice, and no impossibility.
