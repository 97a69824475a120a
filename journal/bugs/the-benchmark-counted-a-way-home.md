# The benchmark counted a line's way home as a needless takeover

**Found by** a developer. Sixty paired lines had 2, 1 and 3 needless takeovers in `steady`, and 0.2.0 had none. Those runs' logs were not kept.

**Cause.** Sixty lines start 900 processes at once. If a line's home starts 0.1 to 0.3 s after another copy, it is still silent at the first election, and the other wins. Five seconds later that one hands the line home, as it should.
The benchmark began to measure 3 s after the last line was driven, and the audit excuses a way home only after a fault.

Six more runs kept the copies' logs. The first holder was not the home on 3, 4, 0, 1, 0 and 0 lines, and each of those was handed home about 5 s later. One run counted a needless takeover, and its only elections after the start were such handovers.
No copy was elected for `holder_failed` during `steady`. One was, in the storm of starts.

0.2.0 does the same: five lines on a busy machine had three such handovers, and the benchmark counted all three. On the idle machine its homes won all 120 first elections, against 352 of 360. Why they lose more often now is not traced.

**A wrong guess** was [the shorter patience with a slow holder](heavy-programs-slow-a-takeover.md). That rule applies only once a gateway's timeout is over 24 ms, and no handover depends on it.

**Fix.** The benchmark waits until each paired line is healthy and at home, as it already did after each fault. The audit is as strict as it was, and no node has changed. Three runs then counted none, though five lines began away from home.

**Test.** `no_case_begins_until_a_paired_line_whose_home_started_late_has_gone_home`.

**Cost.** A paired benchmark begins up to 6 s later.
