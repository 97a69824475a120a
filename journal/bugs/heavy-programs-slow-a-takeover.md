# Heavy programs slowed a takeover

**Found by** an outside test. Five programs used nine tenths of their budgets, and the holder's death left a gap of 0.56 to 0.66 s. With light programs it was 0.10 s.

**Cause.** A gateway's timeout follows its commands, and so included the 40 ms for which the programs ran. The copies took any long timeout for a lossy network, on which a lone gateway must complain for six timeouts.

**Fix.** If a copy's own round trips are quick and nothing has been lost, the time is the holder's. It then waits for one timeout, and for the longest that it allows a quiet holder's scheduler. Three runs had gaps of 0.28 to 0.30 s.

To charge more for a division was not tried: it would stop programs that 0.2.0 runs.

**Cost.** On a line with under four gateways, a holder whose host is starved is replaced sooner.

**What remained.** Such a line still lost a cycle or two: in the simulator, 40 ms of programs left a gap of 304 ms.

**Second fix.** [One watch](../decisions/one-watch.md) replaced those timeouts. Its patience is two mean answers, and counts only what lies beyond the mean as a stall. The worst gap, over every phase of the cycle, is now 188 ms.

**Test.** `a_takeover_loses_no_cycle_though_the_programs_fill_their_budgets`.
