# A feed outlives its phase's gateway

**Found by** an outside test.

**How it showed.** A valve followed a point that a phase behind another gateway wrote. When the phase's gateway died, the valve stayed open. When the valve's died, the batch recorded 10 s of a dose of 4.

**Cause.** A valve fell back only from a bad computed point, and this one was written. A phase saw only the actuators behind its own gateway.

**Fix.** [Rest travels down a chain](../decisions/rest-travels-down-a-chain.md). The valve falls back from any point that control keeps, and so does a follower whose master logic owns. The far section tells the phase of its actuators.

**Test.** `what_a_phase_has_opened_behind_another_gateway_shuts_once_the_phase_is_out_of_hearing` and `a_timed_dose_holds_if_its_valve_behind_another_gateway_does_not_obey`, in `crates/control/tests/line/owners/chains.rs`.

**Cost.** Such a valve shuts 2.5 s after its logic's gateway falls silent. The batch holds, but its clock cannot know just when the far valve shut, so it may be out by those seconds.
