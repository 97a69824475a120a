# A far dose is out by seconds

**Found by** a developer, as what [another fix](a-feed-outlives-its-phases-gateway.md) left.

**How it showed.** The device of a valve behind another gateway fell silent. The batch held, and after the resume the valve had been open for 9.9 s of 9.

**Cause.** The phase counts until it holds. The far section tells it that the work was cut, but not when the valve shut.

**At first there was no fix.** That section would have to count the valve's time, and the phase to take back or add to what it had counted.

**Fixed by a redesign.** [Equipment has declared owners](../decisions/equipment-has-declared-owners.md). No phase can time a valve behind another gateway.

**Test.** `no_phase_owns_or_times_a_valve_behind_another_gateway`, in `crates/control/tests/line/owners/chains.rs`.
