# The simulated plant obeys a command whose lease has run out

**Showed.** By reading: a gateway that stalled in writing its log moved its simulated actuators however late it woke.

**Cause.** The simulated plant ignored the permit that real devices are held to.

**Fix.** `node/src/gateway/simulated.rs` looks at the clock just before each write.

**Test.** `a_command_whose_lease_has_run_out_moves_nothing_but_the_safe_state_does`.

**Cost.** None.
