# A gateway that keeps crashing keeps its outputs where they were

**Showed.** With lives of 1 s, a pump still ran after 16 s without a command, and the watchdog had never tripped.

**Cause.** Each life had a whole `hold_ms`, and fed the watchdog from its first scan.

**Fix.** A starting gateway reads from its log when the first life began that has obeyed no command, and counts the hold from then. If the log ends in
the safe state, it begins there. Beginning safe after any idle life would have tripped motors at two quick restarts. The link makes no request before
the gateway's first scan.

**Test.** `a_gateway_that_keeps_crashing_takes_its_outputs_to_their_safe_state`, `lives_that_obeyed_no_command_use_up_one_hold_between_them`.

**Cost.** The log's times now decide something. A clock that is wrong can only bring the safe state sooner, unless the wall clock and the host's both
hide the wait.
