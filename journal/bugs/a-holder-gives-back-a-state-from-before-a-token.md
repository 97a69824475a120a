# A holder gives a restarted gateway a state from before a token, or one with a stale step

**Showed.** In simulation, with [eras](a-lone-gateway-stays-dark-when-its-holder-dies-too.md), before they were released. A survivor drove two gateways unknown to the majority, and died. One came back from an image and opened a new era.
The other restarted on its own disk, and control went on there from before the token, with no alarm. So it did at a restored gateway in a generation that its old holder had entered without hearing of the token.
And in one of 300 runs of tokens and restarts, a gateway that waited out a token through two epochs committed a step whose scan was 1.8 s old.

**Cause.** A holder keeps its states through its own change of epoch unless it hears of a rival, and it heard of a token only as a gateway's fence. But a starting gateway raises its fence to what the voters have promised, which was the holder's own epoch.
The stale step was the holder's last in the first epoch. It took that for a state which the gateway might have committed before a restart, though it had been sent to the same life.

**Fix.** A starting gateway reports a token that its fence hides, and the holder drops any state from before it. A step that was sent to a life which still holds no state is dropped with its epoch.

**Test.** `a_gateway_that_remembers_a_token_gets_no_state_from_before_it_in_a_siblings_new_era`; `a_step_that_a_restarted_gateway_never_committed_does_not_outlive_its_epoch`; `promises_hold_through_tokens_and_eras_in_any_order`.

**Cost.** One more kind of start in a gateway's report, within protocol 8. Those starts are approximate, and say so.
