# After a blackout, an old image hides a saved write

**Showed.** Two copies saved a write, and all power failed. The third came back, with one of the two restored from an image that the gateways did not know to be old. Both showed the older value, and the valve followed it.

**Cause.** By default a bare majority was `provisional`: it guessed, on the gateways' word, that its disks were current.

**Fix.** `restart = "strict"` is the default. So that a holder's death beside a restarting standby still costs under 2 s, the gateways are witnesses of the epoch (`lease/src/copy/witnesses.rs`), and a copy that cannot catch up lends its vote (`stand_in.rs`).
Settings now count as unconfirmed from the last confirmed step, or a stand-in would resume a long-dark line on old ones.

The rule was model-checked with old disks, through two restarts or blackouts (8 million states; CI runs one), and each of its three conditions is needed.
On clocks beyond the margin it keeps G1 through one restart. If all copies restart during one takeover while the gateways run on, and a gateway then loses its fence, it does not: that is note 1 of the promises, which a blackout's ceilings used to escape.

**Test.** `an_old_image_that_nobody_notices_hides_no_saved_write`, and the stories in `standing_in.rs`.

**Cost.** Availability. After a blackout, a line that is a copy short waits for that copy, its replacement, or a token. With one copy of three away, restarting another stops writes at once, and output after about 32 s, or at once if any gateway is missing or has not been driven since it started.
A line's file that names `provisional`, as those that earlier releases generated do, keeps it. A gateway's report has one more byte: protocol 7.
