# A frozen gateway calls an overdose done

**Showed.** In the simulator, a gateway was frozen together with its clock for 2 s of a dose of 1 s. The pump ran for 3 s, and the dose was `done`.

**Cause.** Only the gateway's clock timed it.

**Fix.** During a dose the gateway asks the copies for their time twice a second, and once more after the closing. Each answer quotes the question, so no delay can make a copy's clock seem
to have run further than it has. If one has run further than drift allows, the dose is shortened by that much and ends `cut`, as `late`. `done` waits for the last answer, for up to 0.4 s.

**Test.** `a_dose_that_runs_on_while_its_gateway_is_frozen_with_its_clock_is_not_done`, `one_copys_clock_shows_the_freeze_even_at_the_very_end_of_the_dose`.

**Cost.** Two messages and a stamp in protocol 8, sent only during doses. `done` comes a round trip later. A copy whose clock jumps forward can shorten a dose, which is then `late`.
A freeze of under about 0.15 s and a round trip goes unseen.

**Still open,** as `a-frozen-gateway-overdoses-unawares`, when no copy's clock can speak. If the whole line is frozen, as on one host, every node sees just what it would have seen with no freeze, and the device keeps no time:
only never to say `done` would be safe. If the copies are merely out of reach, the gateway could refuse to say `done`. It does not, since every dose that ended during a network fault would then be called `cut`, wrongly.
