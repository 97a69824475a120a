# A hold resets a calculation's limit

**Found by** a developer.

**How it showed.** A dump followed `KG > P.Most`. A hold, a stop, an abort or the batch's end opened it. So did a written point that the phase had set. On real processes 0.2.0 kept it shut, so this was a regression.

**Cause.** A point that an actuator follows goes back to its initial value when it loses its owner. That shuts a request, but lowers a limit.

**At first there was no fix.** A followed point rests, whatever that opens. To keep every point, as 0.2.0 did, leaves a feed open after an abort, which is worse.

**The attempt, which was undone.** A point stayed as it was left if its rest could take a follower further from its safe state, and none nearer.
The calculations were tried with both values, at the ends and the middle of their other inputs' spans, and thresholds between those were found by halving. An outside test broke it in two ways:

- It [missed a narrow band](an-abort-keeps-a-request-as-a-limit.md), took a request for a limit, and left a feed open after an abort.
- The trials [stalled the scan](a-hold-stalls-on-a-shared-limit.md), for seconds on a large line.

**A second idea, not built.** Work out each follower's calculation twice in every scan, with the outputs as left and as rested, and take the position that is nearer to safe. That needs no trials, but it is not one rule, and it is not safe:

- Valves that share a point no longer agree. Take a feed on `P.Want` and a return on `100 - P.Want`, held at 100. Both shut, against a pump that may still run. One value for the point, whichever it is, leaves one of them open. It is the same mistake as [steam with no water](a-hold-shuts-the-water-and-leaves-the-steam.md).
- The console and logic would see a calculation that says "open" beside a valve that is shut.
- A written point rests by being overwritten, so its other value is gone. It would need a saved twin.
- A lag, a dead time or a total would need a second memory, and a follower behind another gateway a second value in each message.

| Also not chosen | |
|---|---|
| Rest only what is certain to open nothing, as for a complete step | That is known only of switches. A feed behind `SEL(TEMP > 90, P.Want, 0)` would stay open |
| Keep every point that could open anything | With `Fill AND NOT Drain`, an abort would leave the drain open |
| Try only the present readings | A written point rests once, and the vessel may fill later |

A line's file does not say which points are requests. A way to say so would end the guessing, but is a new feature.

**Fixed by a redesign.** [Equipment has declared owners](../decisions/equipment-has-declared-owners.md). A hold changes no value, so the limit stays.

**Test.** `a_hold_keeps_the_limit_by_which_a_calculation_opens_a_valve`, in `crates/control/tests/line/owners/chains.rs`.
