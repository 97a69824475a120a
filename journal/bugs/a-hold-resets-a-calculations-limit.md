# A hold resets a calculation's limit

**Found by** a developer.

**How it showed.** A dump followed `KG > P.Most`. A hold, a stop, an abort or the batch's end opened it. So did a written point that the phase had set. On real processes 0.2.0 kept it shut, so this was a regression.

**Cause.** A point that an actuator follows goes back to its initial value when it loses its owner. That shuts a request, but lowers a limit.

**Fix.** A point stays as it was left if its rest could take a follower further from its safe state, and none nearer. The calculations are tried with both values, at the ends and the middle of their other inputs' spans.
Between two trials that differ, the threshold is found by halving, since `KG > 48 + P.Margin` is the same at all three. The same goes for a faulted program's written points, and for a line that is founded on a backup.

| Not chosen | |
|---|---|
| Rest only what is certain to open nothing, as for a complete step | That is known only of switches. A feed behind `SEL(TEMP > 90, P.Want, 0)` would stay open |
| Keep every point that could open anything | With `Fill AND NOT Drain`, an abort would leave the drain open |
| Try only the present readings | A written point rests once, and the vessel may fill later |

**Test.** `a_hold_keeps_the_limit_by_which_a_calculation_opens_a_valve` and the two after it, in `crates/control/tests/line/owners/chains.rs`.

**Cost.** Some dozens of evaluations when an unowned point has a new value. A band that is narrower than half a span can be missed, and its point then rests.
