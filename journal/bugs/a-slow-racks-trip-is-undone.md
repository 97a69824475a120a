# A slow rack's trip is undone

**Found by** an outside test.

**How it showed.** A rack answered from an image that was 800 ms old, and was out of reach for just over its `watchdog_ms`. The gateway opened a valve that the watchdog had shut.

**Cause.** It believed the first reading after the gap.

**Fix.** Once the stated time has run out, a reading that shows anything running counts only from a second later (`knowledge/starving.rs`). To presume the trip would have been simpler, but would stop a plant whose watchdog is slower than its file says.

**Test.** `slow_to_show.rs`, `a_trip_that_the_device_has_yet_to_show_is_not_undone`.

**Cost.** A device whose watchdog has not tripped in its stated time is out of reach for up to a second more. A new writer does not know when its partner last fed a device, and still believes its first reading.
