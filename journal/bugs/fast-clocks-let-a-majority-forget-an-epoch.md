# Fast clocks let a majority forget an epoch that a gateway has obeyed

**Showed.** First in the `lease` model, and then in simulation on a line of five. Two voters whose clocks ran far too fast restarted during one takeover. A gateway obeyed epoch 65, came back from an image, and obeyed 19.

**Cause.** A voter signed the claimant's first lease, restarted, and learned the newest epoch from copies that had yet to sign. One of those then completed the certificate, so at no time did a majority know the epoch.
Only the silence of a starting copy ruled that out, and it is timed on that copy's clock.

**Fix.** The point plane has the same problem and no clock, and solves it with rounds. The lease plane now does likewise. Each answer to a candidate names its voter's *tenure*: its life, and how many new lives have asked it for the newest epoch.
Until a gateway has obeyed the epoch, a vote counts only if the claimant had heard that same tenure before it made the request. Otherwise it makes a new request at once.
So the signers were all alive when the request was made, and whichever of them a restarted signer asks has signed by then, or cannot. A copy that starts again within one life is no new life to the others, so it keeps the epoch that it last signed for.

**Test.** `no_gateway_obeys_an_epoch_that_a_majority_has_forgotten`. On any clocks the `lease` model now holds with any number of restarts on three or four copies, and with three on five. It fails without either half of the rule.
In the code, `a_voters_tenure_ends_each_time_that_a_new_life_asks_it_for_the_epoch` holds the second half.
Two older stories staged just such a certificate, to show that the silence and each certificate's own wait make it harmless. With the same faults they now require that it is never completed, and unit tests hold those two rules.

**Cost.** Protocol 10: about 11 bytes in each pre-vote's answer, promise and vote. A takeover takes one more round trip if it needs a voter whose earlier answers were both lost or late, or which a starting copy has first asked since then.

That is too rare to show in the gaps. The same seeds were run with the rule and without, on three, four and five copies, on a healthy, a lossy and a congested network. The holder died or was cut off,
or handed over, beside one or two restarting standbys or an emptied disk; or a majority returned; or every copy restarted.

| | Runs | Over 2 s: without the rule | With it | Mean gap |
|---|--:|--:|--:|--:|
| All of those | 7,776 | 57 | 58 | 0.3 ms longer |
| More blackouts on the congested network, where all the late ones were | 2,000 | 200 | 198 | 0.1 ms longer |

A blackout's gap was counted from the last copy's start. No row of 96 runs had a mean more than 9 ms longer. Tokens were not measured: their voters are gateways, which have no tenure.

**Tried.** [Four rules before this one](../decisions/admitting-a-gateway.md#what-remains), which each asked only for one more fault. They left it to voters to remember, and voters restart. The claimant's memory is enough, since its restart ends its requests.
