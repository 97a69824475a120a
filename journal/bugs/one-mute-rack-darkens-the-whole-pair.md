# One mute rack darkens the whole pair

**Found by** an outside test.

**Showed.** A rack answered reads of its outputs, and none of its sensors. When the writer died, the spare never took over, and a sound rack's pump stopped.

**Cause.** Each read-back made the link good again, so its failed poll was for ever a first failure. The called gateway waited for the second, and sent no scan.

**Fix.** After a failure a link is good only once a whole round has worked, at a spare too. This is part of [one account of each device](../decisions/one-account-of-each-device.md), which gives the costs.

**Test.** `a_device_that_gives_its_outputs_and_no_sensor_is_lost_and_stays_so_for_a_spare`.
