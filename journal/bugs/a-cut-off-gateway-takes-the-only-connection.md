# A cut-off gateway takes the only connection

**Found by** an outside test.

**Showed.** A gateway started with the devices' network and without the line's. It kept a `one_connection` rack from its partner for good.

**Cause.** A gateway starts as called, and one that had never been commanded never hung up.

**Fix.** It connects only on the holder's word. This is part of [one account of each device](../decisions/one-account-of-each-device.md), which gives the costs.

**Test.** `a_gateway_that_no_holder_has_called_leaves_the_only_connection_alone`.
