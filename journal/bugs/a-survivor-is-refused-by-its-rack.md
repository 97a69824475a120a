# A survivor, or a remade line, is refused by its rack

**Found by** an outside test.

**Showed.** A rack with `turn` had seen a later epoch than a token's, or than that of a plant made from a backup. It refused every write, while `baton arbiter grant` said that the survivor was driving.

**Cause.** Neither knows the device's number.

**Fix.** It is mended only in part. The grant now fails and gives the remedy, which the status and the runbook also give: a person clears the device's number. A gateway that went above the number by itself would let a replaced writer do the same, so that needs a new rule and its model.

[A remade line now begins above the old one](a-remade-line-is-refused-by-its-rack.md). A generation for each token that leaves a gateway out [was tried and undone](../decisions/a-generation-is-noted-in-the-shares.md): the rack then refused the next majority instead.

**Test.** Only the outside script shows the refusal. `a_token_orders_only_the_gateways_that_it_covers_and_the_next_majority_is_above_all` shows the epochs, and is expected to fail.

**Cost.** A grant to a paired line returns 1.5 s later.
