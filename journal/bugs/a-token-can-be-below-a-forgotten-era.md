# A token is below an era that a gateway has forgotten

**Found by** the model check. It was called a limit until a review of the design.

**How it showed.** A gateway came back from an image, and obeyed a token with a lower epoch than it once had. A token was also below the era of a gateway that it left out.

**Cause.** A token took its era from fences on disks, and only from the gateways that it covered.

**Fix.** Such a token [opens a generation](../decisions/a-generation-is-noted-in-the-shares.md). The storms now grant these tokens too.

**Test.** `a_token_is_above_an_era_that_nobody_who_takes_part_remembers`, `a_token_is_above_an_era_that_only_a_gateway_which_it_leaves_out_knows_of`, `a_majority_is_above_a_forgotten_era_though_the_survivor_is_on_an_image_too`, and the model `eras`.

**Cost.** A majority that cannot save a write cannot follow such a token.
