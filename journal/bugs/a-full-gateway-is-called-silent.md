# A gateway with a full disk was called silent

**Found by** an outside test, which filled a real file system.

**It showed** as the advice "start or reconnect them", which does not help.

**Cause.** A gateway that cannot log falls silent on the lease plane. Its probe writes in place, which a full disk allows, and copies ignored the disk of a silent gateway anyway.

**Fix.** A log that fails counts as a disk that fails. Copies believe that while they hear the gateway on the point plane, and name it in place of the silence.

**Test.** `a_gateway_whose_log_alone_fails_is_not_called_silent` and `a_gateway_that_cannot_log_takes_no_commands_until_it_can_again`.
