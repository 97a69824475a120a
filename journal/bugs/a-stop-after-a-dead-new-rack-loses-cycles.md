# A stop just after a dead rack is added loses cycles

**Found by** an outside test of [an earlier fix](a-dead-new-rack-stalls-its-neighbour.md), which caused it. Before that fix it took a race.

**How it showed.** A pair gained a device that answered neither gateway, and the writer got SIGTERM as `baton apply` returned. It left in 10 ms without handing over.
With `timeout_ms = 400` the other rack got no command for 0.51 s, against the usual 0.1 s, in 10 runs of 10 (0 of 5 before that fix).
With the default timeout the gap was 0.17 to 0.24 s for a meter or a bus of six units, and a single rack caused none.

**Cause.** By reading: until its first attempt ends, the writer counts the device as untried, while the spare counts it as failed. So the holder calls the spare unable, and the writer sees nothing to wait for.

**Fix.** A device that either gateway has yet to try [counts for nothing](../decisions/a-pair-switches-on-proof.md).

**Test.** `a_spare_does_as_well_as_its_writer_at_a_new_device_that_has_answered_neither`.
