# A line was `degraded` just after `baton up` called it under control

**Showed.** On a loaded machine `up_starts_an_adapter_again_unasked` once failed. With gateway g2 started 2 to 3 s after the others, each of four starts said "gateway g1 gets no answer
from the lease port of g2" after `Under control`, for up to half a second.

**Cause.** A node that has not answered for 1.75 s counts as blocked until it answers a ping, and is then pinged only every 600 ms. A late gateway can be driven sooner than that,
and `up` waited only for the line to be driven.

**Fix.** `up` also waits until the line is `healthy`, by the rule that `baton status` uses. After 5 s it warns and goes on, since a faulty device may last. The status is as it was: a link
that has not been tried since its silence is not called sound. A supervisor of your own can wait with `baton status --wait`.

**Test.** `a_gateway_that_started_late_is_not_called_unreachable_once_the_line_is_under_control`.

**Cost.** The words come up to 0.6 s later after such a start, and 5 s later for a line that stays degraded. No node waits.
