# A far valve misses its phase

**Found by** the generated test of chains, on seeds 6878 and 7229 of 5000 to 8000.

**It shows** as a follower's valve that stays open through a hold, for as long as its gateway has no word of the master's.

**Cause.** The loop was the operator's, and its valve was open. A phase took the master over just as the silence began. The follower never heard that, so it holds its output, as it does under any master that no phase runs.

**Not fixed.** No attempt was made. The follower could shut in every silence if a phase *can* move its master, as it does [after a blackout](a-blackout-forgets-a-far-masters-phase.md). That would also shut valves that operators run by hand between batches.

**Fixed by a redesign.** [Equipment has declared owners](../decisions/equipment-has-declared-owners.md). No phase can own a valve behind another gateway.

**Test.** `no_phase_owns_or_times_a_valve_behind_another_gateway`, in `crates/control/tests/line/owners/chains.rs`.
