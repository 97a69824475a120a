# A broken rack puts off another's switch

**Found by** an outside test.

**Showed.** One rack had long refused both gateways. The writer then lost a sound one, which had no command for 13 to 61 s.

**Cause.** One doubling wait covered all devices.

**Fix.** A failure counts against a gateway for that device alone. This is part of [one account of each device](../decisions/one-account-of-each-device.md), which gives the costs.

**Test.** `a_rack_that_refuses_both_gateways_puts_off_no_switch_for_another`.
