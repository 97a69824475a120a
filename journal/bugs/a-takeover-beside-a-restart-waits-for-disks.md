# A takeover beside a restarting standby waits for disks

**Showed.** The holder died as a standby restarted. With syncs of 250 ms, output stopped for 2.3 s, and the drill `restarting-standby` failed now and then.

**Cause.** After its silence the standby synced its points, took its ceiling as promised, and synced a new one. The other voter then had to raise its own.

**Fix.** It [learns the epoch from the gateways](an-old-image-hides-a-saved-write.md), so it stays below its ceiling, and it votes before its points are synced. That holds on provisional lines too.

**Test.** `a_takeover_beside_a_restart_waits_for_no_disk`, in which both disks hang.

**Cost.** None. If a gateway is missing, a provisional line still goes the slow way.

## If the holder dies later

**Showed.** On an overloaded machine, 2 of 60 runs of that drill still had gaps of 2.0 and 2.4 s. Their records were not kept, so the two likely causes were tried one at a time.
With every sync delayed by 0.7 s, output stopped for 2.6 and 2.4 s when the holder died 0.9 and 1.45 s after the standby's start. In the simulator, with the standby's disk hung, it stayed off.

**Cause.** A standby stood in only if it could not get its points. One that had got them from both others, and had several syncs left before it served, lent no vote.

**Fix.** It stands in too, from half a lease after its start. What makes a vote safe is the epoch, which it learns as before.

**Test.** `a_takeover_waits_for_no_disk_if_the_holder_dies_when_the_standby_has_only_its_sync_left`. With the same delay, the drill passed twice, at 1.5 s at worst.

**Cost.** None. It stands in for 30 s, like any other, so a disk that hangs for longer counts as failed.

**The other cause** is a want of cores, which is [a limit](../../README.md#limits). At the lowest priority beside four times as many busy threads as cores, one run of two had a gap of 2.55 s: the standby's process
took 0.7 s to start, and its vote then came 0.6 s late. At normal priority beside the same builds, and before this fix, the drill passed 30 of 30 with a longest gap of 1.37 s. So did `deep-queue`, with 0.51 s.
