# The watch for pulses tripped pumps falsely

**Found by** an outside test of the fixes.

**How it showed.** Three regressions of [counting every write](a-snapshot-hides-a-pulsed-abort.md). `P1 > P2` tripped though it never held, if over 32 writes followed a batch within one step. At an approximate start, `PT > P1` tripped on an old limit (`an-old-limit-trips-a-pump-after-a-restart`), and a new interlock on a write from before it existed (`a-new-interlock-trips-for-an-old-write`).

**Cause.** A write that had been dropped was taken for no write. A blank state took all old writes for this step's, and judged them by the present readings and conditions.

**Fix.** A value is unknown wherever a write may be missing. A blank state judges only present values, as alarms already did.

**Test.** `a_value_that_a_long_burst_has_pushed_out_is_not_taken_for_the_one_before_it`, `an_old_limit_trips_nothing_at_an_approximate_start` and `a_new_interlock_trips_nothing_for_an_old_write_even_after_a_blackout`.

**Cost.** An interlock that is set and cleared while control has no state trips nothing, as with a sensor's.
