# A takeover beside a restarting standby waits for disks

**Showed.** The holder died as a standby restarted. With syncs of 250 ms, output stopped for 2.3 s, and the drill `restarting-standby` failed now and then.

**Cause.** After its silence the standby synced its points, took its ceiling as promised, and synced a new one. The other voter then had to raise its own.

**Fix.** It [learns the epoch from the gateways](an-old-image-hides-a-saved-write.md), so it stays below its ceiling, and it votes before its points are synced. That holds on provisional lines too.

**Test.** `a_takeover_beside_a_restart_waits_for_no_disk`, in which both disks hang.

**Cost.** None. If a gateway is missing, a provisional line still goes the slow way.
