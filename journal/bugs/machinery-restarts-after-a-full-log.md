# Machinery restarts when a full log disk has room again

**Showed.** The outputs went safe when the log failed. Afterwards a pump in automatic started by itself, and a latching loop took up its old output.

**Cause.** The safe state was applied behind the gateway's back, and its next life did not know.

**Fix.** A life that follows a failed log begins in the safe state, and logs it.

**Test.** `the_safe_state_of_a_gateway_that_could_not_log_trips_its_motors`.

**Cost.** None.
