# A mute display stops a rack unseen

**Found by** an outside test.

**Showed.** A rack left one displayed sensor unanswered. The new writer never wrote to it, its watchdog tripped, and no alarm stood.

**Cause.** Displays were polled after the round had ended as good. So the link had no fault, and was never in reach when a command came.

**Fix.** A round that follows a failure ends only after its displays. The rack is then silent, as it is behind a single gateway, and `SYS-DEVICE` says so. This is part of [one account of each device](../decisions/one-account-of-each-device.md), which gives the costs.

**Test.** `a_device_whose_mute_display_keeps_commands_from_it_has_a_fault`.
