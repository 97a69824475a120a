# A sound dose ended as unknown

**Showed.** In an outside check, a holder was killed 0.13 s into a dose, under 10% loss, as a standby restarted. The dose ran for its time, and ended as `unknown`.

**Cause.** `done` needs [some copy's clock to have kept pace](a-frozen-gateway-calls-an-overdose-done.md) over each part of the dose. Only the holder's request and the answers to the dose's own questions counted.
If the first question reached no standby, only the holder could vouch for the beginning, and it was dead.

**Fix.** Every standby pings every gateway about twice a second, and each ping bears that copy's clock. A gateway keeps the last from each, and a copy's stretch begins there.
An answer gives its moment on both the machine's clock and the life's, since pings use the second. A copy that has yet to answer is waited for, for 2 s at most, if the dose would be `unknown` without it.

| Way | Verdict |
|---|---|
| Ask before opening, and wait for a majority | It delays every dose by a round trip, and needs a second rule for standbys that stay silent |
| A standby answers with when it last heard the gateway's clock | A delay of that report would hide a freeze, which is an overdose |
| The machine's clock in every ping | It would outlast a standby's restart, for 15 bytes more in every ping of an idle plant |
| **The pings as they are** | Nothing new is sent without a dose. A delayed ping looks like a freeze, so it gives `unknown`, as a delayed request does |

A dose is still `unknown` if every copy that lived at its beginning has died or restarted before it could answer, and the holder's machine has too. No clock has then seen both ends.

**Tests.** `a_dose_is_done_though_its_holder_dies_and_its_first_question_is_lost` and `a_standbys_ping_from_before_a_dose_vouches_for_its_beginning_unless_its_gateway_then_froze`.
In `the_only_copy_that_can_vouch_for_a_dose_is_waited_for_though_not_for_ever` the standbys now restart first, since they could otherwise vouch too.
