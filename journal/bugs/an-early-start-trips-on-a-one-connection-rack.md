# An early start trips on a rack with one connection

**Open.**

**Found by** a rerun of an outside test, whose set-up failed with no fault.

**How it showed.** At a pair's first start, a rack with `one_connection = true` got its first write 0.11 to 0.16 s after the other rack, while the status already said `healthy`.
A pump's start that was saved in that time never reached the rack: the pump tripped, "stopped by the safe state", with an alarm. That was so in 4 runs of 9. Starts sent after the rack's first write ran, in 5 of 5.

**Cause.** It was not traced in the code.

**Fix.** None was tried, since the release's code was frozen. The pump stays at rest, and the alarm tells of it. Meanwhile, wait a second after the line first becomes healthy.

**Test.** None yet.
