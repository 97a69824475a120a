# A far valve shuts late

**Found by** the generated test of chains, on seeds 5498 and 6083 of 5000 to 8000.

**It shows** as a valve behind another gateway that is still open 2.5 or 2.7 s after its phase has let go, while the gateways do not hear of each other. The test allows 2.2 s.

**Cause.** The wait of 2 s begins only when the last word has grown too old to use, which takes up to `max_input_age_ms` (seed 5498). And a blackout begins it again, since the timer is part of the lost state (seed 6083).

**Not fixed.** No attempt was made. The first needs the wait to count from the last word's own time. For the second, a valve would have to shut at once after every blackout, before its master could be heard.

**Fixed by a redesign.** [Equipment has declared owners](../decisions/equipment-has-declared-owners.md). No phase can own a valve behind another gateway.

**Test.** `no_phase_owns_or_times_a_valve_behind_another_gateway`, in `crates/control/tests/line/owners/chains.rs`.
