# A token is below an epoch that a gateway which it leaves out has obeyed

*Replaced by [floors](../decisions/floors.md).*

**Showed.** In two stories, written to break [eras](a-lone-gateway-stays-dark-when-its-holder-dies-too.md) before they were released. In the first no disk was bad. A line split, and a gateway that restarted on the majority's side opened a new era.
That side then died, and a token for the other side was in the old era, which breaks G2. In the second, a token left out two gateways of three, and its survivor restarted on its own disk. The third gateway came back from an image, took its siblings' word, and obeyed a lower epoch.

**Cause.** A token took the era of the gateways that it covered, and the others can be further on. A token in an era also leaves no trace in its survivor's ceiling, so only the gateways that it covers remember it.
The model let a token leave a gateway out, but compared epochs only at each gateway.

**Fix.** A token stays in an era only if it covers every gateway. Any other opens a generation, as all did before eras. The model now checks each token against all that any gateway has obeyed, and breaks in 4 steps without the rule.

**Test.** `a_token_is_above_an_era_that_only_a_gateway_which_it_leaves_out_knows_of`; `a_survivor_that_has_restarted_remembers_a_token_that_left_out_the_gateways_siblings`; `a_token_opens_a_generation_if_the_operator_leaves_out_a_gateway_that_was_heard`.

**Cost.** Such a token's survivor must sync a ceiling, and [an image can hide it](an-image-can-hide-a-generation.md) like any other generation.
