# What control decided under a token is lost with the survivor

**Found by** an outside test, in three ways. In each, a survivor died as the majority returned.

**How it showed.**

- The survivor had started a pump, or reset a lock-out. An operator gave that order again within 6 s, and it was saved. Then it was undone.
- An alarm that was raised under the token, and still stood, was missing for 6 s from a `good` list.
- The pump that the survivor had reset tripped again, with the same code. After a blackout the survivor's old reset was merged over that trip.

**Cause.** Once a survivor's disk had one of control's replies, the state took that value for the survivor's own write. A later holder saves only the halts among those, and lets the rest give way to the log.
So the log kept the old `.HELD` or `.LOCKED`, which came back as a new halt, and the old `.ACTIVE`. The second trip equalled the log's old one, so nothing of it was saved.

**Fix.** A reply stays control's, whatever disk has it. Any later holder saves it at once, as it does a reply that the survivor had no time to keep. A client's write that is lost with its survivor gives way as before.

**Test.** In `undone_halts.rs`: `a_saved_start_or_reset_outlasts_the_same_order_to_a_dead_survivor`, `a_majority_shows_at_once_the_alarm_that_a_dead_survivor_has_raised` and `a_survivors_late_reset_does_not_lift_a_later_trip_with_the_same_cause`.

**Cost.** A few more entries as a majority returns.

**What was left.** A survivor remembers which of its writes were control's only while it runs. If a blackout takes that and the state too, the old behaviour remains for the replies from before it.
That is `a-restarted-survivors-alarm-shows-late`, and `a_majority_shows_at_once_the_alarm_that_a_dead_survivor_raised_before_a_blackout` shows it. With [overrides](../decisions/whatever-goes-round-the-log-is-an-override.md), the survivor's table marks control's writes, and that ended it.
