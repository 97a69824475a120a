# A token is below an era that a gateway has forgotten

**Found by** the model check. A review of the design showed that it is a choice: a wait would avoid it.

**How it showed.** A gateway came back from an image, and obeyed a token with a lower epoch than it once had. A token was also below the era of a gateway that it left out.

**Cause.** A token took its era from fences on disks, and only from the gateways that it covered.

**Fix.** None yet. A generation for each such token [was built and undone](../decisions/a-generation-is-noted-in-the-shares.md), since the next majority's epoch then fell after fewer faults. That entry has the design to try next.

**Test.** `a_token_is_below_an_era_that_nobody_who_takes_part_remembers_and_the_next_majority_is_not` shows it, and so does the model `eras`.

**Cost.** None.
