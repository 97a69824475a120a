# A start that closely follows a stop is taken back

**Still open.**

**Showed.** At 10% loss, a stop was saved at one copy, and a start 4 ms later at another. About once in 150 times the motor stayed off, and `.CMD` went back to 0.
This is why `on_a_bad_network_each_start_goes_by_its_permissive_and_none_expires` fails with 5 of the 16 other `STORY_DRAWS`.

**Cause.** An order is dated by the last scan that its copy has heard of. A copy that has missed two scans dates the start more than a cycle and a half before the stop.
It then looks like a start that was given first and held up, which must not undo a stop.

**Tried.** Allowing four and a half cycles mended that story. It let earlier orders undo stops, which is worse: `an_order_from_before_a_stop_or_a_lock_out_does_not_undo_it` failed.

**Left to try.** A copy could add to the date the time since it heard that scan, up to a few cycles. If the gateway's clock had stood still, that would let an order pass for later than a trip, and start a tripped motor.
So it would take a second date, for comparing orders only with stops. That was not built.

**Test.** `a_start_just_after_a_stop_stands_though_its_copy_has_missed_some_scans`, which is expected to fail.
