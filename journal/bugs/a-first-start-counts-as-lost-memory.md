# A line's first start counted as lost memory

**Showed.** A new line raised `SYS-APPROXIMATE` and `SYS-STOPPED`, and its latching programs waited for an operator. Several tests of real processes failed, within an hour of the change. No story did, since the simulator has its own copy of this step.

**Cause.** A gateway began to hand its fence on as an epoch that it had seen, so that a copied fence still counts. A new disk's fence is zero, and was handed on too, which marked the gateway as having had a life.

**Fix.** Only a fence above zero is handed on.

**Test.** `a_blackout_is_on_record_as_a_stop_and_the_first_start_is_not`.

**Cost.** None.

A first disk's fence also named its own birth, so one that was carried to its host counted as copied, with the same result. It now names none. That showed as a recorded format which differed at every run.
