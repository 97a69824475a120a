# A token is below an era that a gateway has forgotten

**Found by** the model check. A review of the design showed that it is a choice: a wait would avoid it.

**How it showed.** A gateway came back from an image, and obeyed a token with a lower epoch than it once had. A token was also below the era of a gateway that it left out.

**Cause.** A token took its era from fences on disks, and only from the gateways that it covered.

**Fix.** A generation for each such token [was built and undone](../decisions/a-generation-is-noted-in-the-shares.md), since the next majority's epoch then fell after fewer faults. The cases have since gone three ways:

| The disk | Outcome |
|---|---|
| Is empty or copied | [It takes no token](../decisions/a-token-needs-an-own-epoch.md) |
| Lost its power just as an era opened | [The era is synced first](../decisions/a-new-era-is-saved-first.md), except in a takeover or on a disk that hangs. That rest is open, as `a-power-cut-outruns-a-new-era` |
| Is an image of a whole volume, or had its `fence` written over | [A limit](../../docs/limits.md#disks-and-machines-that-are-put-back), on which [a second reader](../decisions/a-second-reading-of-the-redesigns.md#limits) agreed. It looks like a blackout, and to refuse it would bar every token after one |

The next majority is above both epochs, with two exceptions. One of its copies is on an image too, from before a blackout or over 16 eras ago. Or one only lends its vote, after the log has saved nothing for as many eras, or twice in one outage.

**Tests.** `new_eras.rs` in the simulator. For the limit, `a_token_is_below_an_era_that_nobody_who_takes_part_remembers_and_the_next_majority_is_above` and `a_majority_is_below_a_forgotten_era_if_the_survivor_is_on_a_very_old_image_too`. The model `eras` shows it too.

**Cost.** The first command of an era waits for one sync.
