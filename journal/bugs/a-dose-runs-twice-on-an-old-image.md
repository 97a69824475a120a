# A dose runs twice after a blackout, on an old image

**Showed.** A dose began on a quiet line, and the power failed 25 ms later. One copy came back on a much older image. The client repeated its id, and the pump ran again.

**Cause.** A provisional majority relies on the gateways to know how far each log has come. They were told at once of a write, but of an action's vote only at the next tick.

**Fix.** By default the line [no longer guesses](an-old-image-hides-a-saved-write.md). On a provisional one, the gateways now hear of any save that somebody waits for. A window of one sync remains there.

**Test.** `an_old_image_that_nobody_notices_lets_no_dose_run_twice`; `on_a_provisional_line_the_gateways_hear_at_once_that_a_dose_has_made_an_image_old`.

**Cost.** A datagram to each gateway for an action that follows a pause.
