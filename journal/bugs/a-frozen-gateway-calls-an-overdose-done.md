# A frozen gateway calls an overdose done

**Showed.** In the simulator, a gateway was frozen together with its clock for 2 s of a dose of 1 s. The pump ran for 3 s, and the dose was `done`.

**Cause.** Only the gateway's clock timed it.

**Fix.** During a dose the gateway asks the copies for their time twice a second, and once more after the closing. Each answer quotes the question, so no delay can make a copy's clock seem
to have run further than it has. If one has run further than drift allows, the dose ends `cut`, and [as `late` if most have](one-clock-has-a-sound-dose-called-late.md). It is shortened only by what most of them show: at first one was enough, and a standby whose clock jumped closed a sound dose's valve.

`done` is told only once a copy has answered, however long that takes. At first it waited for 0.4 s, so a freeze during a network fault went unseen. To say `unknown` there would have put every sound dose that ends in a fault in doubt. To wait
costs nothing, since a client can hear of it only through a copy. The log does not wait, lest a restart call a sound dose `cut`: it says `action_done` after 0.4 s, and `action_cut` later if need be.

At first the first answer after the closing was enough, so a copy that had been frozen too could outvote a sound one by being quicker. Now `done` waits for every copy that has answered during the dose,
until it has been silent for 0.4 s while another answered. Meanwhile it is asked ten times a second. So a copy that died earlier in the dose holds nothing up.

**Test.** `a_freeze_at_the_end_of_a_dose_is_seen_by_the_one_clock_that_ran_on_whoever_answers_first`, `that_clock_is_waited_for_though_it_misses_a_few_questions_or_all_were_out_of_reach`,
`a_dose_that_runs_on_while_its_gateway_is_frozen_with_its_clock_is_not_done`, `one_copys_clock_shows_the_freeze_even_at_the_very_end_of_the_dose`,
`a_dose_that_ends_out_of_every_copys_reach_is_done_only_once_a_copys_clock_agrees`, `one_copy_whose_clock_jumps_does_not_shorten_a_dose`, `clocks_as_far_apart_as_they_may_be_cut_no_dose`.

**Cost.** Two messages and a stamp in protocol 8, sent only during doses. `done` comes a round trip to the slowest copy later, and up to half a second later if a copy is lost near the dose's end.
A freeze of under about 0.15 s and a round trip goes unseen.

**Later: `done` needs a clock that vouches.** All that still said `done` whenever no clock *contradicted* the gateway's: after its restart, after the copies' restart, and when a freeze was under the fifth of a long silence that drift could explain.
`unknown` for a sound dose that ends in such a fault had been judged the worse harm. But `unknown` sends an operator to look, and a false `done` does not.

Now each copy's answers make a stretch over which it has kept pace with the gateway to within 0.2 s, at face value. The stretches must cover the dose from its acceptance to its closing, and may come from different copies, so that a takeover costs nothing.
Bounding the length by the allowed drift instead would have made `unknown` of every dose that ends in a silence of over a second. At face value that happens only if the clocks really differ.
A copy's request quotes the action's stamp, however late it is sent, so only the one that starts the dose counts. The early record in the log is now `action_unconfirmed`, and a restart makes `unknown` of it.

The simulator's judge took a late `action_done` for the next dose's. It now judges a dose at its `action_unconfirmed`, which is when it used to.

**Tests.** `a_dose_is_unknown_if_its_gateway_restarts_before_any_copy_has_vouched_for_it`, `a_dose_is_unknown_if_drift_during_a_long_silence_could_hide_its_gateways_freeze`, `a_dose_is_unknown_if_every_copy_restarts_while_its_gateway_is_frozen`.

**What is left** is the limit `a-frozen-gateway-overdoses-unawares`. If the whole line is frozen, as on one host, every node sees just what it would have seen with no freeze, and the device keeps no time.
If the one copy whose clock ran on stays out of reach, the gateway sees what it would see of a sound dose beside a dead copy.
