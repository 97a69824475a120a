# A dark pair is called healthy

**Found by** an outside test.

**Showed.** After a restart beside [a mute rack](one-mute-rack-darkens-the-whole-pair.md), no rack was commanded, and the status was `healthy`.

**Cause.** A gateway that is not the writer counts as driven on heartbeats alone, and both were such.

**Fix.** Neither counts as driven unless one has obeyed a command within a lease. This is part of [one account of each device](../decisions/one-account-of-each-device.md), which gives the costs.

**Test.** `a_pair_whose_gateways_only_hear_the_holder_is_dark`.
