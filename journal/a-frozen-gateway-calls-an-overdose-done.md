# A frozen gateway calls an overdose done

**Showed.** In the simulator, a gateway was frozen together with its clock for 2 s of a dose of 1 s. The pump ran for 3 s, and the dose was `done`.

**Cause.** Only the gateway's clock timed it.

**Fix.** During a dose the gateway asks the copies for their time twice a second, and once more after the closing. Each answer quotes the question, so no delay can make a copy's clock seem
to have run further than it has. If one has run further than drift allows, the dose ends `cut`, and [as `late` if most have](one-clock-has-a-sound-dose-called-late.md). It is shortened only by what most of them show: at first one was enough, and a standby whose clock jumped closed a sound dose's valve.

`done` is told only once a copy has answered, however long that takes. At first it waited for 0.4 s, so a freeze during a network fault went unseen. To say `unknown` there would have put every sound dose that ends in a fault in doubt. To wait
costs nothing, since a client can hear of it only through a copy. The log does not wait, lest a restart call a sound dose `cut`: it says `action_done` after 0.4 s, and `action_cut` later if need be.

**Test.** `a_dose_that_runs_on_while_its_gateway_is_frozen_with_its_clock_is_not_done`, `one_copys_clock_shows_the_freeze_even_at_the_very_end_of_the_dose`,
`a_dose_that_ends_out_of_every_copys_reach_is_done_only_once_a_copys_clock_agrees`, `one_copy_whose_clock_jumps_does_not_shorten_a_dose`, `clocks_as_far_apart_as_they_may_be_cut_no_dose`.

**Cost.** Two messages and a stamp in protocol 8, sent only during doses. `done` comes a round trip later.
A freeze of under about 0.15 s and a round trip goes unseen.

**Still open,** as `a-frozen-gateway-overdoses-unawares`, when no copy's clock can speak. If the whole line is frozen, as on one host, every node sees just what it would have seen with no freeze, and the device keeps no time:
only never to say `done` would be safe.
The same holds for a freeze that drift could explain, which is up to a fifth of the time for which no copy was heard, and when the clocks on either side have begun again. The only other answer there is `unknown`, for every sound dose that ends in such a fault. That was judged the worse harm.

One more case is open that could be closed. `done` goes by the first answer after the closing. If the freeze comes in the dose's last half second, and that copy was frozen too, a sound clock's answer comes too late
(`a_freeze_at_the_end_of_a_dose_is_seen_by_the_one_clock_that_ran_on_whoever_answers_first`). To wait for every copy that was heard, for up to 0.4 s, should close it. That has not been tried.
