# A dead new rack with one connection cuts a dose on its neighbour

It is older than [the fix for other new racks](adding-a-rack-cuts-its-neighbours-dose.md).

**Found by** an outside test.

**How it showed.** A pair gained a rack with `one_connection = true` that was not switched on yet. It switched at once, which cut the dose on its other rack, in 7 runs of 7.
Without the key it did not. From the third such rack on, the other rack also got no command for 1 s.

**Cause.** A spare counts such a device as untried, since its partner may have the only connection. That is better than the writer's failure.
By reading, the holder takes the failure for a loss, which is worth cutting a dose, though the writer never had the device.

**Fix.** A device [counts as lost only if a writer has had it](../decisions/a-pair-switches-on-proof.md). The spare still gets its try, once no dose runs.

**Test.** `a_device_that_no_writer_has_had_cuts_no_dose`, and `a_new_device_with_one_connection_that_has_never_answered_is_at_no_time_proven`.
