# A stopped line of release 0.2.0 could not be removed

**Found by.** An outside test of an earlier fix.

**Showed.** It had been stopped as the guide says, but `line remove` said that its gateway had not seen the safe state.

**Cause.** The command wanted a mark that 0.2.0 never writes.

**Fix.** A gateway marks both states, and a stopped one with neither mark is judged by the last move in its log. The log cannot serve for all, since it is written before a device answers.

**Test.** `a_stopped_gateway_is_judged_by_its_log_only_if_it_keeps_no_marks`.

**Cost.** For a gateway of 0.2.0 the command knows only that the safe state was ordered.
