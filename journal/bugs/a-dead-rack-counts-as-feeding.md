# A dead rack counted as feeding

**Fixed, but for a feed's last moments.** Test: `a_rack_may_have_lost_its_power_before_its_silence_was_noticed`.

**How it showed.** An outside test took a rack's power 2.2 s into a dose. The question allowed 2.6 to 4.3 s, so the true answer was refused, 5 times of 5.

**Cause.** A device counts as confirming its feed until a request has timed out.

**Fix.** A silence lowers the interval's lower end by the device's `timeout_ms` and two cycles.

**The wrong guess** was that this is all. The true answer was then taken, but the timer had counted 2.6 s, so the feed got 4.6 s of 5.
The logic's time cannot go back, so it now stands while the feed makes up the difference.

**What remains.** If the logic ends a feed before the rack's silence is noticed, that feed is not opened again.
