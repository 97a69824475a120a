# A dead new rack with one connection cuts a dose on its neighbour

**Open.** It is older than [the fix for other new racks](adding-a-rack-cuts-its-neighbours-dose.md).

**Found by** an outside test.

**How it showed.** A pair gained a rack with `one_connection = true` that was not switched on yet. It switched at once, which cut the dose on its other rack, in 7 runs of 7.
Without the key it did not. From the third such rack on, the other rack also got no command for 1 s.

**Cause.** A spare counts such a device as untried, since its partner may have the only connection. That is better than the writer's failure.
By reading, the holder takes the failure for a loss, which is worth cutting a dose, though the writer never had the device.

**Fix.** None was tried, since it was found as the release's code was frozen. The holder could count as lost only what a writer has had. Meanwhile, switch the rack on before adding it.

**Test.** `a_spare_does_not_lead_at_a_new_device_with_one_connection_that_has_never_answered`, which is expected to fail.
It compares the two accounts that the holder goes by, so a fix in the holder would need a test of its own.
