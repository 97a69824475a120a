# A line was `healthy` for 11 s after an idle disk failed, and for good if the disk was a gateway's

**Showed.** A copy's disk hung while nothing was written, and no copy said so for up to 11 s. No copy ever spoke of a gateway's disk whose syncs hung.

**Cause.** An idle copy tried its disk only every 10 s. A gateway never tried its own, and had no way to tell the copies.

**Fix.** A copy tries its disk every 0.7 s. A gateway saves its `positions` again every 0.6 s. When that fails, or takes over a second, it tells the copies with its next scan, and they list it among their waits.
If its log is on another disk, it keeps a small file there in the same way.

**Test.** `a_disk_that_fails_while_nothing_is_written_is_noticed`, which now allows 2 s; `an_idle_line_is_degraded_while_a_gateways_disk_hangs`, `a_disk_that_fails_while_no_position_moves_is_noticed`, `a_log_is_tried_only_if_it_has_a_disk_of_its_own`.

**Cost.** About one and a half small syncs a second at each idle node, and a write can wait behind one. One more field in a gateway's telemetry, in protocol 8, and `disk_fails` in a copy's status.
On 60 idle lines that shared one disk, each copy wrote 5.8 kB/s where it had written 0.3, and each gateway 16.5 kB/s where its log had taken 9.8. That is 0.2 TB more in a year at each node. A line that takes writes all the time saves that often anyway.
No copy had a wait, in 3,780 looks. A lone write's median rose from 4 to 11 ms, but that was one run of each, of different builds, while the machine's load rose from 88 to 112.
A probe that only synced would wear nothing, but would not find a disk that refuses writes, and on some file systems would not reach the disk at all.
