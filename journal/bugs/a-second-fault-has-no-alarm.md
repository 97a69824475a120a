# A second fault has no alarm

**Showed.** Two loops behind one gateway faulted and stopped. Only the first in the file had a `SYS-FAULT-` alarm.

**Cause.** A command, and a gateway's history, had room for one loop.

**Fix.** They carry a bit for each.

**Test.** `every_loop_that_has_faulted_is_told`.

**Cost.** Up to 38 bytes in a command on a line of 300 loops, while a loop is faulted. Two messages change, within protocol 7.
