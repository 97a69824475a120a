# Heavy programs slowed a takeover

**Found by** an outside test. Five programs used nine tenths of their budgets, and the holder's death left a gap of 0.56 to 0.66 s. With light programs it was 0.10 s.

**Cause.** A gateway's timeout follows its commands, and so included the 40 ms for which the programs ran. The copies took any long timeout for a lossy network, on which a lone gateway must complain for six timeouts.

**Fix.** If a copy's own round trips are quick and nothing has been lost, the time is the holder's. It then waits for one timeout, and for the longest that it allows a quiet holder's scheduler. Three runs had gaps of 0.28 to 0.30 s.

To charge more for a division was not tried: it would stop programs that 0.2.0 runs.

**Test.** `a_holder_that_computes_for_long_is_not_waited_for_as_if_the_network_lost_its_answers`.

**Cost.** On a line with under four gateways, a holder whose host is starved is replaced sooner.

**What remains.** Such a line still loses a cycle or two. A holder is silent while it computes, so its death shows only after that time, and its successor computes for as long again. `a_takeover_loses_no_cycle_however_long_the_programs_run` is expected to fail: in the simulator, 40 ms of programs leave a gap of 304 ms.
