# Holding an unstable reactor

*Partly replaced by [the committed state](state-travels-with-the-command.md): how a successor takes up a loop.*

**Problem.** The reactor's temperature loop sets its jacket's, which strokes a cooling and a steam valve. An error doubles every
15 s, and the cascade multiplies any bump or noise on its way to the valves.

An outer loop owns its inner one. Modes are settled from the inside out and outputs computed from the outside in, so there is no
back-calculation signal to be a cycle late. Without the rule that stops the outer integral while the inner loop is at a limit, its
setpoint wound on from 8.9 °C to the bottom of its range.

## A bump that the first design hid
A successor solves for its integrator with the derivative's slope at zero. The first output is then perfect, and the next few kick
as the filter discovers a slope that the old holder had already answered. Single loops never showed it; the cascade did. Largest
step of a valve in one cycle, in percent, in virtual time:

| | Resuming cascade while the reactor drifts | Extra at a takeover in a transient | Noise |
|---|---|---|---|
| First attempt | 1.52 | 0.64 | 0.41 |
| The integrator absorbs the derivative while its filter warms up | 0.59 | 0.64 | 0.38 |
| and no derivative on the outer loop | 0.56 | 0.48 | 0.28 |
| and the inner gain 2 for 2.5, and a quieter sensor on the one loop left with a derivative | 0.45 | 0.37 | 0.11 |

The guess that the derivative explained all three was wrong. Most of the first figure that remains is the setpoint's ramp, and the
second does not depend on the warm-up at all: it is the one cycle of proportional action that a successor cannot know it missed.

## Coming back from cold
After ten minutes in the safe state the reactor is cold and full of monomer. The working setpoint restarts from the measurement and
ramps. At 12 K a minute the temperature peaks at 78.8 °C, and at 24 at 82.8 °C. At 48 it runs away, off the sensor's 200 °C scale.
The line uses 12, so this one loop answers a step over several cycles, and not in the first.

## A hundred takeovers
On real processes, with `takeover = "wait"` and other work on the machine, the holder was killed 100 times in 308 s. The reactor
strayed 0.04 K. Its neighbour, left in manual, ran away by 82 K. The picture is in `docs/control.md`. An undisturbed reactor at its
balance is an easy case: this shows that takeovers do not upset it, and not how large an upset it could ride out in a gap.
