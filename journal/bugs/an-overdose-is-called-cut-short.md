# An overdose is called cut short

**Found by** an outside test.

**How it showed.** A pair's only writer was frozen for 7 s in a dose of 1 s. The valve was open for 3.2 s, and the answer was `safe_state` after 300 ms.

**Cause.** A dose that no permit covered took its cause from the giving up, however late that came.

**Fix.** One rule ends every verdict: a cause that means "ended early" becomes `late` if the dose can have run too long. A dose that was not seen to close keeps `device_lost`.

**Test.** `pairs/doses.rs`, `a_dose_that_ran_on_while_its_only_writer_was_frozen_is_not_said_to_have_been_ended_early`.

**Cost.** None.
