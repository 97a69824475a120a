# The drop-in for real-time priority had no effect

**Showed.** With `realtime.conf` installed as the guide says, the units still forbade `SCHED_FIFO`. The node ran on without it, and blamed its limits.

**Cause.** systemd applies drop-ins in the order of their names, whatever their directories, so `sandbox.conf` came later and won.

**Fix.** It is now `10-sandbox.conf`, which also mends hosts that have the drop-in already. The adapters have a later one of their own, which keeps the restriction.

**Test.** `the_drop_in_for_real_time_lets_the_nodes_have_it_and_not_the_adapters`, by `systemd-analyze`. No node has been run under systemd with the priority.

**Cost.** A site that overrides `sandbox.conf` by that name must check its override.
