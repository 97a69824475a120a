# A blackout opens an orphaned cascade

**Found by** a developer, as what [another fix](a-blackout-opens-a-rested-cascades-feed.md) left.

**How it showed.** An abort put a cascade to rest, and a revision then removed the phases. After a blackout the inner loop opened its valve to reach its least setpoint.

**Cause.** Rest is not saved. It is inferred only for a loop that logic assigns to.

**At first there was no fix.** To infer it for every loop would freeze each cascade that an operator runs by `.MAN`, after any blackout. To save it needs a new point for each loop.

**Fixed by a redesign.** [Equipment has declared owners](../decisions/equipment-has-declared-owners.md). The revision that takes the last owner away saves the valve's own loop in manual.

**Test.** `a_cascade_stays_shut_through_a_blackout_after_its_phases_are_removed`, in `crates/control/tests/line/owners/chains.rs`.
