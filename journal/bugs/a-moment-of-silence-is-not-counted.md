# A moment of silence is not counted

**Found by** a developer, while fixing [a longer silence](a-silent-rack-overdoses-unrecorded.md).

**It showed** in a test. A rack is silent for 0.4 s. The phase lacks its sensor, shuts its valve and stops its clock, but the valve stays open.

**Cause.** A gateway takes a device for lost only at its second timeout. Control is not told that a write has waited for less.

**At first there was no fix.** None yet. The fix for a longer silence goes by that loss. To report it at the first timeout would stop motors for one missed answer.
To keep the valve open for that long after any bad reading would break the promise that it shuts at once. The gateway knows when each write landed, so its sample should say that.

**Fixed by a redesign.** [A dose is an interval](../decisions/a-dose-is-an-interval.md). Each scan says which feeds lack their device's word. That time is doubt.

**Test.** `a_silence_that_is_too_short_for_its_rack_to_be_lost_is_in_the_doses_interval`, in `crates/control/tests/line/owners/timed.rs`.
