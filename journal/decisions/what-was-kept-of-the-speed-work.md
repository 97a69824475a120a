# What was kept of the speed work after 0.4.0

**The choice: keep it.** That is [a full machine](a-full-machine.md) and [a wait for a core](a-wait-for-a-core.md). One run of it had stopped output for 2.5 s as a machine was lost, where 0.4.0 had had 1.2 s, so it was under suspicion.

The two took four turns on a fresh machine of 32 cores (AMD EPYC), 0.4.0 first: 4b37983d and 23c7d85a, in release builds, without TLS.

```sh
scripts/record-cases small target/release/baton 4 steady,machine-power-cut --paired --networks 2 --lines 60 --rounds 1 --seconds 8
```

| Turn | Build | Stolen, core-seconds | No fault: longest gap, ms | A machine is lost: median / longest gap | Lost cycles | Needless takeovers | Failed writes | G4 |
|---|---|--:|--:|--:|--:|--:|--:|---|
| 1 | 0.4.0 | 15 | 2,132 | 757 / 1,770 | 4,828 | 104 | 38,615 | broken |
| | later | 1 | 112 | 404 / 705 | 440 | 1 | 14 | held |
| 2 | 0.4.0 | 1 | 115 | 908 / 2,682 | 3,774 | 101 | 7,124 | broken |
| | later | 2 | 125 | 452 / 1,209 | 813 | 2 | 762 | held |
| 3 | 0.4.0 | 0 | 116 | 538 / 1,064 | 1,261 | 31 | 106 | held |
| | later | 0 | 692 | 310 / 1,588 | 836 | 24 | 6 | held |
| 4 | 0.4.0 | 252 | 2,544 | 1,198 / 74,037 | 21,661 | 224 | 153,313 | broken |
| | later | 189 | 1,070 | 540 / 1,530 | 1,776 | 39 | 17,777 | held |

The later build had the lower median, and lost fewer cycles and writes, in every turn. **It was worse in turn 3,** in its longest gap, and with no fault at all, where it lost 460 cycles. That was not traced.
In turns 1 and 4, a copy of 0.4.0 did not answer the last read, and the case reported a missing file. So the 74 s may be a node that ended, and no gap of a takeover.

So the 2.5 s were within what 0.4.0 does. Neither build is near its limit of 103 ms, and the changes were not timed apart.
