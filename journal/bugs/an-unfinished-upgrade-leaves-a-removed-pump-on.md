# An unfinished upgrade leaves a removed pump on

**Found by** an outside test.

**How it showed.** On protocol 14, removing a silent rack's running pump succeeded.

**Cause.** Gateways report the outputs that they still owe only from protocol 15 on.

**Fix.** None yet, and none was tried.

**Test.** `an_unfinished_upgrade_leaves_a_removed_pump_on`, which is expected to fail.

**Cost.** None.
