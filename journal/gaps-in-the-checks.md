# Breaches that the outside check and the drills would have passed

**Showed.** [A second reading](a-second-reading-of-changed-checks.md) found four breaches that the outside check passed, and that no drill ever struck a holder in its first 1.2 s.

**Cause.** C1, C2 and C5 stopped judging an output at the top of its range, however it had got there. C6 owed nothing while control used a write that had failed. W1 let a watch take a value back.
C3 and C4 allowed any restart of a gateway to lose control's state. And a drill learned who the holder was only from `recover`, which waits for a lease.

**Fix.** An output is left alone only once it has had the time to climb to the top. A failed write must give way to any saved one that began once it was in use. A watch is held to the rule for reads.
A gateway that restarts within one epoch must neither raise `SYS-APPROXIMATE` nor count a delay as over. Drills have a step `takeover`, which waits only for the successor's first command.

**Test.** Eight more doctored records in `checks/outside/tests`, each of which the old checks passed. The drill `new-holder`, in `output_is_back_within_2_s_when_a_new_holder_fails_at_once`.

**Cost.** None.
