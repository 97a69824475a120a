# A line was `healthy` for 11 s after an idle disk failed, and for good if the disk was a gateway's

**Showed.** A copy's disk hung while nothing was written, and no copy said so for up to 11 s. No copy ever spoke of a gateway's disk whose syncs hung.

**Cause.** An idle copy tried its disk only every 10 s. A gateway never tried its own, and had no way to tell the copies.

**Fix.** A copy tries its disk every 0.7 s. A gateway saves its `positions` again every 0.6 s. When that fails, or takes over a second, it tells the copies with its next scan, and they list it among their waits.
A gateway's log that is on another disk is not tried: a write to it that fails or hangs stops the gateway's commands, which shows, but a sync that hangs does not.

**Test.** `a_disk_that_fails_while_nothing_is_written_is_noticed`, which now allows 2 s; `an_idle_line_is_degraded_while_a_gateways_disk_hangs`, `a_disk_that_fails_while_no_position_moves_is_noticed`.

**Cost.** About one and a half small syncs a second at each idle node, and a write can wait behind one. One more field in a gateway's telemetry, in protocol 8, and `disk_fails` in a copy's status.
