# A shared timer prolongs a dose

**Found by** a developer, by reading.

**How it showed.** One timer of 6 s ended a pump and a feed. A hold of 3 s shut only the feed, and the pump ran for 9.2 s.

**Cause.** The resume puts the timer back for the feed, and the phase asks for the pump for as long.

**At first there was no fix.** None: no count suits both. The record says so. To refuse the resume would need a new way to confirm one, and would strand each batch whose kept output is a stirrer.

**Fixed by a redesign.** [Equipment has declared owners](../decisions/equipment-has-declared-owners.md). A phase works or is paused as a whole.

**Test.** `a_hold_neither_prolongs_nor_shortens_any_output_that_a_timer_ends`, in `crates/control/tests/line/owners/doses.rs`.
