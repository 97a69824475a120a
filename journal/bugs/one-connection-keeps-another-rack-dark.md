# One connection keeps another rack dark

**Found by** an outside test.

**Showed.** The writer lost one rack, and another had `one_connection`. The spare never took over.

**Cause.** The called spare could not connect to the second, so each lacked one device.

**Fix.** A connection that the partner may have is untried, and not failed. The holder waits for the new writer to get it, so that control never takes it for lost. This is part of [one account of each device](../decisions/one-account-of-each-device.md), which gives the costs.

**Test.** `switching_ends_at_the_better_gateway_though_a_rack_takes_one_connection`.
