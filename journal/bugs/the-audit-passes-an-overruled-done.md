# The audit passes a done that the log has overruled

**Showed.** By reading. Since an `action_cut` [can follow an `action_done`](a-frozen-gateway-calls-an-overdose-done.md), the audit would have passed either answer for such a dose. The gateway tells only the last.

**Cause.** It accepted any end that the log showed.

**Fix.** Of the ends that one life has logged, only the last counts.

**Test.** `a_client_is_not_told_done_for_an_action_that_the_same_life_then_logs_as_cut`.

**Cost.** None.
