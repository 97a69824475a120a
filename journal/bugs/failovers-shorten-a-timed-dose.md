# Failovers shorten a timed dose

**Found by** an outside test.

**How it showed.** After 35 failovers a feed had been open for 53.2 s, and its record said at least 55.

**Cause.** Control counts whole cycles. At a switch it rounded the time since its last step up from three quarters of one. A spare's scan that came so late in its cycle was counted as the next, and the next scan counted that again.

**Fix.** A spare's scan says how far into its cycle it was taken. The holder takes that off, and rounds to the nearest.

**Test.** `pairs/doses.rs`, `controls_clock_keeps_true_time_through_many_switches`.

**Cost.** Three bytes in each scan.
