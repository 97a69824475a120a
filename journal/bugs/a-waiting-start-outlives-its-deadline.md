# A waiting start outlives its deadline

**Showed.** A mixer was ordered to run while a permissive's sensor blinked, and its gateway was then cut off. It started 16 s after the order.

**Cause.** The command stood while a guard was in doubt, and counted on a step 2 s later to cancel it.

**Fix.** The state keeps the order's time until the motor starts. A command to run with no order within the deadline, in this life of the gateway, is
cancelled.

**Test.** `a_start_that_waits_for_a_reading_outlives_neither_its_deadline_nor_its_gateway`. The simulator's judge no longer allows a start two seconds
beyond the deadline.

**Cost.** None.
