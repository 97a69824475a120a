# A slow rack stops a pump just started

**Found by** an outside test.

**Showed.** A rack showed writes 500 ms late, and its pump tripped as found off after one start in four. Nothing had failed.

**Cause.** A read-back believed every reading, however young the write before it. Any lost request brings one, and so does a loop's output that is shown late at its safe value. Single gateways had the same bug.

**Fix.** A reading of a value that our own write has replaced within the last second says nothing, unless a later one has shown, or another output shows a reset. A gateway that starts goes on reading the outputs until its first command, for up to a second, in case its last life's writes have yet to show. This is part of [one account of each device](../decisions/one-account-of-each-device.md), which gives the costs.

**Test.** `a_read_back_undoes_no_write_that_the_device_has_yet_to_show` and `a_gateway_that_starts_finds_a_move_that_its_first_read_back_did_not_show`.
