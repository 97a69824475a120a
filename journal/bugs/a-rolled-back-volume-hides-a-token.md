# A rolled-back volume hides a token

**Found by** a review of the design.

**How it showed.** A majority was paused with its clocks, and a survivor drove and died. The gateway's volume went back with no reboot, and control went on from before the token with no alarm.

**Cause.** By their clocks the copies had driven that gateway a moment ago, and it believed them.

**Fix.** [Its own log must show so late a command too](../decisions/doubt-what-is-not-proven.md).

**Test.** `a_majority_whose_clocks_stood_still_gives_no_old_state_to_a_gateway_that_went_back_with_no_reboot`.

**Cost.** See the decision.
