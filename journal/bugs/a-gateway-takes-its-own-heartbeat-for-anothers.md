# A gateway takes its own heartbeat for another's

**Found by** an outside test.

**How it showed.** A rack showed writes 800 ms late. With no majority its gateway hung up, and left a pump running until the watchdog tripped.

**Cause.** Only the last two beats counted as its own. Earlier ones, and an earlier life's, made the three strides that show a stranger.

**Fix.** Every beat of the last second is its own. And strides show a stranger only if one comes over a second after the first reading.

**Test.** `pulse.rs`, `a_gateway_shows_at_any_pace_once_an_earlier_lifes_beats_must_have_ended`.

**Cost.** A replaced gateway reads a device for 1.1 s before it hangs up, where that was 0.3. It writes nothing more meanwhile.
