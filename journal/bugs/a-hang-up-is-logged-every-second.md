# A hang-up is logged every second

**Found by** an outside test of [an earlier fix](two-hang-ups-slow-a-device-for-good.md).

**It showed** as the same line in a gateway's output once a second, for a device that always hangs up. No command was lost.

**Cause.** Each trial of a longer connection learned the device's habit anew, and said so.

**Fix.** It is said only when the number changes.

**Test.** None in the project. The case that showed it was run again.
