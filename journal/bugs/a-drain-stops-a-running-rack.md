# A drain stops a running rack

**Found by** an outside test.

**Showed.** The writer had lost one rack, and the spare the other. `SYS-SPARE` cleared, and a drain stopped the rack that ran.

**Cause.** Only counts were compared.

**Fix.** Devices are compared one by one, and the alarm names the one that the spare lacks. This is part of [one account of each device](../decisions/one-account-of-each-device.md), which gives the costs.

**Test.** `a_writer_does_not_yield_to_a_spare_that_has_lost_another_rack_than_it_has`.
