# A dose opens though its interlock was saved first

**Showed.** A client saved `LOCK = 1`, and then asked for a dose that this interlocks. With no fault at all, the valve opened for up to a cycle, and a
short dose was `done`. After saving `LOCK = 0`, a dose was `refused`.

**Cause.** The holder ordered an action the moment that it came, while a setting waits for the next step. The gateway went by the interlocks of its last command.

**Fix.** If an interlock is on a written or computed point, the holder gives the order only once the gateway has committed a step that was computed after the
action came, from all the settings. A step that leaves a large write to a snapshot does not count.

That left the bug for a pump or loop behind *another* gateway, whose result the dose's gateway gets only once it is committed: 22 doses of 24 still opened.
So that gateway must commit such a step first. The wait also made 2 doses of 18 expire on a sound line with the shortest `action_deadline_ms`, so a file must now leave room for it.

**Test.** `a_dose_goes_by_the_interlock_that_was_saved_just_before_it_was_asked_for`, and the one after it.

**Cost.** Such a dose begins one or two cycles later, or up to four. An interlock that follows from a write only by way of further blocks, such as a second pump that the first one trips, is [waited for too](a-start-overtakes-its-permissive.md#chains-of-blocks). A write that is lost on its way to the holder is [fetched first](a-start-overtakes-its-permissive.md).
