# A reseed from nothing kept half of a batch

**Found by** the simulator: seed 138 with `SlowLink`, which only shaped the storm.

**How it showed.** Every copy lost its disk, and the line was reseeded. Serving copies then showed one value of a batch of three, and had lost the rest. That broke G7, and the guide's word that all written points return to their configured values.

**Cause.** [An earlier fix](a-reseed-drops-what-its-survivor-drives-on.md) has a reseed save what its survivor has only from the gateways. It did so on an empty log too. A gateway has only the points that its section uses.

**Fix.** A survivor whose log is empty when it may reseed saves none of those. It remembers that until it has dropped them, since the reseed itself gives the log entries while the token still stands.

Having the audit excuse a batch from before a reseed was rejected: G7 makes no such exception. A survivor that had its disk could still [save half of a batch that it has missed](a-reseed-saves-half-a-batch.md).

**Tests.** `a_reseed_with_every_disk_lost_returns_to_the_configured_values`, and that seed in `output_is_in_time_behind_a_deep_queue_that_only_the_line_could_fill`.

**Cost.** As in 0.2.0, such a reseed takes the setpoints that control was using back to their configured values.
