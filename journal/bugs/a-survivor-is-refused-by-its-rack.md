# A survivor, or a remade line, is refused by its rack

**Found by** an outside test.

**Showed.** A rack with `turn` had seen a later epoch than a token's, or than that of a plant made from a backup. It refused every write, while `baton arbiter grant` said that the survivor was driving.

**Cause.** Neither knows the device's number.

**Fix.** It is mended only in part. The grant now fails and gives the remedy, which the status and the runbook also give: a person clears the device's number. A gateway that went above the number by itself would let a replaced writer do the same, so that needs a new rule and its model.

Later, a token that leaves a gateway out came to [open a generation](a-token-can-be-below-a-forgotten-era.md), and [a remade line to begin above the old one](a-remade-line-is-refused-by-its-rack.md), which ends both.

**Test.** `a_token_is_above_an_era_that_only_a_gateway_which_it_leaves_out_knows_of`.

**Cost.** A grant to a paired line returns 1.5 s later.
