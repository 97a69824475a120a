# A latched heater and a pump start again when a gateway's log disk has room

**Showed.** The log's disk filled, and the outputs went safe. Room was made, and with no order a pump in automatic started, and a heater that tracking had latched in manual went from 0 to 40%.

**Cause.** The same as when [a pump restarts](machinery-restarts-after-a-full-log.md): the gateway's next life did not know of the safe state.

**Fix.** The same: a life that follows a failed log begins in the safe state, so control trips its motors and keeps its latches.

**Test.** `the_safe_state_of_a_gateway_that_could_not_log_trips_its_motors`.

**Cost.** None.
