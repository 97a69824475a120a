# A silent rack overdoses unrecorded

**Found by** an outside test.

**It showed** when a rack answered nothing for 1.8 s. Its valve was open for 7.6 s, the record said 6.1, and nothing held.

**Cause.** The rack's sensors go bad two timeouts before its outputs count as lost. The phase shut its valve and stopped its clock, though the rack never heard.

**Fix.** If a phase's feeds are lost that soon after they were told to stop, their time counts until the device is back, or its watchdog is due. The rack may have heard and only failed to answer, so the batch also holds and says so.
A silence of less than two timeouts is never reported to control, and stays uncounted.

**Test.** `a_dose_counts_the_time_for_which_a_silent_rack_could_not_be_stopped`, in `crates/control/tests/line/owners/timed.rs`.

**Cost.** Such a silence now holds a timed batch. Two words for each phase, and one for each actuator that it moves.
