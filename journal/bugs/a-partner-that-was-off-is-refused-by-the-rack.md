# A partner that was off is refused by the rack

**Found by** an outside test of a new design, before its release. Release 0.2.0 was sound.

**How it showed.** A token left out one gateway of a pair, which was off. The survivor's machine died, and the majority returned with that gateway. No disk was lost, yet a rack with `turn` refused every write.

**Cause.** The token opened a generation, and the host that was off had no note of it. So the majority stayed below an epoch that the rack had seen.

**Fix.** [The design was undone](../decisions/a-generation-is-noted-in-the-shares.md). Such a token stays in its era, and needs no note.

**Test.** `tokens_stay_in_their_era_though_gateways_have_just_started_or_are_left_out_or_they_reseed`, and `a_token_orders_only_the_gateways_that_it_covers_and_the_next_majority_is_above_all`.

**Cost.** The two limits that the design was to remove are back.
