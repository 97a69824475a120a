# A long recipe slowed a step with many alarms

**Found by** a run of all the tests.

**How it showed.** A story with thousands of alarms on written points ran for minutes.

**Cause.** To [see a pulse](a-snapshot-hides-a-pulsed-abort.md), each alarm looked through all of the step's offers.

**Fix.** A step indexes the replaced writes once.

**Test.** None asserts a speed. The story is `a_link_that_carries_long_datagrams_only_for_moments_does_not_keep_the_old_settings_in_use`.

**Cost.** None.
