# A cached heartbeat hides a successor

**Found by** an outside test.

**Showed.** A bridge answered reads from an image that it renewed twice a second. A replaced gateway that reached no node stopped its successor's pump, and wrote 11 times in 15 s. With 250 ms it wrote nothing.

**Cause.** A run of strides ended after three rounds with no step, which is the longest that a gateway leaves between two beats. That left out the second that a device may take to show a write.

**Fix.** Those rounds count only after that second. A gateway that may have a successor also waits so long before its first write, or it could still shut a dose between two images.
It does so only at a device that states `watchdog_ms`: without a watchdog, a gateway that keeps crashing must bring the outputs to rest within each short life.

**What remains.** At such a bridge with no stated watchdog, a replaced gateway can write once in its first second, before it has seen a step.

**Test.** `so_does_one_that_a_bridge_shows_only_every_sixth_cycle`, `a_gateway_shows_through_an_image_that_is_renewed_once_a_second`, and `nor_does_a_slow_one` for the counters that now get a longer look.
