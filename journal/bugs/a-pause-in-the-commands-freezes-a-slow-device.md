# After a pause in the commands, none reaches a slow device again

**Showed.** Twelve motors ran on a device with a heartbeat, each at an address of its own, and a request took 40 ms. Commands paused for 1.5 s.
From then on a saved stop never arrived, and the line was `healthy`. After a longer pause, which brought the safe state, no motor could be started.

**Cause.** A round with no command read the running outputs, and repeated the safe state, with no heartbeat in between. That pause brought a read-back, which voided the next command, so the next round had none either.
The reads came with [looking between commands](a-watchdog-starves-between-commands.md), and were in no release. The repeats are older.

**Fix.** Each of those requests is preceded by a heartbeat if one is due, as a command's are. They also give way to a command that is ready.
The same goes for the heartbeat before a read of sensors within a long command, or of a dose that has just ended.

**Test.** `a_heartbeat_that_is_due_waits_for_one_request_at_most_with_commands_or_without`.

**Cost.** None.
