# The judge takes steps that missed the valve for a bump

**Showed.** Seed 60000004: "epoch 16 moved g2's valve by 1.0%". The output was the reference controller's, bit for bit.

**Cause.** The judge was wrong. A start whose valve is out of reach is judged by the first command that does reach it. Here a scan had found the valve, the loop integrated half a percent, and the valve was lost again before that command came.
The next brought both steps. The judge allowed for the steps of commands that were lost, and not for those of commands that missed the valve.

**Fix.** It adds what those commands moved the output by, but no more than the integral can in their time. The start's own command earns nothing, so a start that bumps is caught as before.
Nor does a command whose scans all lacked the valve. At first it did, and the judge then passed a controller, broken on purpose, that wound up by 4% while it knew its valve to be away.

**Test.** `a_loop_that_starts_beside_a_flapping_valve_moves_it_only_by_what_it_has_integrated`, and for the other side `a_loop_may_integrate_while_its_commands_miss_its_valve_but_not_while_it_knows_so`.

**Cost.** None.
