# Fixes loosened their checks

**Found by** a reader who had written none of the fixes.

**Cause.** Where a fix allowed something new, its check was widened by more than that.

| Check | What passed | What it asks now |
|---|---|---|
| The audit, after a reseed | Any earlier value at any later version | One new version for each point and reseed, below every later write, and counted as excused. In the simulator a survivor must have inherited the value |
| The judge, after a change of unit | [Any later version, and any sensor without one](the-audit-accuses-a-change-of-unit.md) | One version for each change |
| The reference controller | A state carried through any revisions | Only by moves that the holder or the section's gateways made. A trace cannot name the one way, since a holder does not know how a gateway's state came |
| A holder behind its state | Any value, and any step with no position | An earlier file's value, and a known position |
| The storm of halts | [Any gap in the output](the-audit-asks-for-output-from-lapsed-settings.md) | G4 too |
| The walk of changes | Three steps | Also one of eight, a skid that moves within its line, removals beside a frozen copy, and a copy that is really removed. An unfair apply must fail |
| The model `adoptions` | Two writes | Three |
| Stories of exact states | Any backup as the old disk | The one that they take |

These stories are told again: a lifting write that fails before a halt and is saved after it; one whose copy or leader dies; a long row under a saved revision's short deadline; and, with real processes, a frozen writer that has no spare.

**Cost.** CI takes longer by the long walk, the larger model and one more plant.
