# Two gateways of one line write to one device

**Showed.** One gateway called the device unit 1, and the other unit 255. The file was accepted. One started a pump, the other switched the same coil off, and both fed the watchdog.

**Cause.** Between lines, 0 and 255 stand for any unit id. Within a line the ids were compared exactly.

**Fix.** The devices of different gateways are compared as those of different lines are.

**Test.** `two_gateways_cannot_share_a_device_by_calling_it_any_unit`.

**Cost.** Such a file is now refused, and must be corrected before the upgrade.
