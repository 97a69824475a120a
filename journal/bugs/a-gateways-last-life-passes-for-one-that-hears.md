# A gateway's last life passes for one that hears

**Showed.** Seed 30035291, with a state of real size. A gateway restarted while seconds of its reports were still in a queue. The line changed hands twice, and its other gateways had no commands for 2.5 s.

**Cause.** The copies took the last life for the present one, since it was ready and the new one was not. The new one's echoes were put down to it. So it was quoted in a lease, a standby was elected to serve it,
and that lease had to be waited out, since a dead life shows no fence.

**Fix.** An echo counts only for the life that sent it.

**Test.** `a_gateways_last_life_does_not_pass_for_one_that_hears`.

**Cost.** None.
