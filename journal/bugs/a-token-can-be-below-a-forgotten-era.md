# A token is below an era that a gateway has forgotten

**Found by** the model check. A review of the design showed that it is a choice: a wait would avoid it.

**How it showed.** A gateway came back from an image, and obeyed a token with a lower epoch than it once had. A token was also below the era of a gateway that it left out.

**Cause.** A token took its era from fences on disks, and only from the gateways that it covered.

**Fix.** None yet. A generation for each such token [was built and undone](../decisions/a-generation-is-noted-in-the-shares.md), since the next majority's epoch then fell after fewer faults. That entry has the design to try next.

**Test.** `a_token_and_the_next_majority_are_above_an_era_that_nobody_who_takes_part_remembers` and `a_majority_is_above_a_forgotten_era_though_the_survivor_is_on_an_image_too` are expected to fail. The model `eras` shows it too. It was listed as a limit until a review ruled it a bug.

**Cost.** None.
