# A paused gateway takes back a write

**Found by** a second reading of the limits.

**How it showed.** A write that was saved after an unsaved halt was taken back, once the gateway had been paused with its clock.

**Cause.** The write's age was counted back on the gateway's clock, which had lost the pause.

**Fix.** [A write has witnesses](../decisions/a-write-has-witnesses.md).

**Test.** `a_write_lifts_an_earlier_halt_whoever_is_paused_before_control_hears_of_it`. The first story had a hidden majority, which now refuses that write.

**Cost.** See the decision.
