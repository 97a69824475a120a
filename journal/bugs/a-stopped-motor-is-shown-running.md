# The console showed a stopped motor as running

**Found by** an outside test, which operated a plant in Chromium.

**It showed** as "Running STALE" and a solid trace, 30 s after the majority was lost and the motor had stopped. The CSV had no break and no quality.

**Cause.** A trend drew a stale value if its age was short. But a watch sends only changes, so the age stayed as it was when the value turned stale. A faceplate gave any stale state in words.

**Fix.** The age runs on in the browser. A stale state reads "Unknown", and each sample keeps its marks: see [one piece of code](../decisions/one-way-to-show-a-value.md).

**Test.** `a_motor_that_control_has_left_is_not_shown_drawn_or_exported_as_running`.

**Cost.** At a copy that is cut off, a sensor that does not move is no longer drawn, although it is still heard.
