# Outside tests before and after the first fixes of 0.5.0

Seven outside tests ran, each by a model that had written none of the code. Three met the code before the fixes, and four met the fixes.

| Part | Found | Of those, regressions | Fixed |
|---|--:|--:|--:|
| Before: the core, and a record of clients' requests | 6 | | 5 |
| Before: clients and connectors | 18 | | 15 |
| Before: the operator's tools | 15 | | 15 |
| After: writes and stops | 8 | 3 | 6 |
| After: batches | 9 | 9 | 9 |
| After: the upgrade, restores and keys | 4 | 3 | 3, and one in part |
| After: devices and pairs | 3 | 1 | 1 |

**The fixes brought 16 regressions,** nine of them in what a skip or a phase by hand puts back. The generated tests had new oracles for just that, and caught none. The repairs of those regressions have met no outside test.

The record of promises held all 57 that it judges before the fixes, over 611 faults and 86,962 writes. Half way through them it held 56: P57 broke as it had in 0.4.0, by an override that shows as `degraded`.

## Tests that were replaced

A second reader compared each with what it replaced. These are **weaker,** and have not been made good:

| Test | What it no longer holds |
|---|---|
| `owners/timed.rs` | That a dose is right across a renamed variable. `apply` refuses that now, but `--stopped` does not |
| `owners/motors.rs` | That added equipment leaves a batch running, and the case of one that is held already |
| The generator's `take_a_phase_away` | Three in four refused removals are skipped, and a stranded batch is aborted whatever its cause |
| The log's test of full books | A bound on them all |
| `shared_machines.rs` | A gap of 400 ms, which went with the short lease |
| `held_writes.rs` | The address of a recalled request |
| `watching.rs` | That a watch which falls back shows no needless `stale` |
| Those with [a witness](a-witness-of-the-host.md) | A stall of any core excuses, and the one return home has no bound in time |

Four outside scripts meet a new refusal in their story or their control: `a-revision-gives-two-steps-one-header`, `a-revision-sends-a-step-into-anothers-tank`, `a-reactor-keeps-a-given-back-tanks-pump` and `a-full-disk-hides-a-revision-from-the-arbiter`.

## What was not done

The simulator does not yet run the real Modbus driver, or the ordering of arrivals, so it could not have caught most of these. No large search of fresh seeds was run.
