# A survivor with a bad disk dropped a stop

**Found by** an outside test. A survivor's syncs failed or hung. Each stop got 503, and the pump ran on.

**Cause.** [An earlier fix](a-survivors-failed-write-comes-back.md) failed such a write after 875 ms. That is just when a halt goes straight to control, which it does only while its client waits.

**Fix.** The write is still given up then, but is answered at its deadline, like any other that cannot be saved.

**Test.** `a_stop_that_a_survivors_disk_does_not_take_has_time_to_reach_control`.

**Cost.** That 503 comes 875 ms later.
