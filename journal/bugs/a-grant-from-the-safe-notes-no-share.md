# A grant from the safe notes no share

**Found by** an outside test of a new design, before its release. Release 0.2.0 was sound.

**How it showed.** A token for a rebooted gateway was granted where the arbiter's key is kept. The survivor died, and the gateway got a new disk with the plant's present files. It obeyed epoch 68719476738, and then 8192.

**Cause.** The token opened a generation, which was noted only in the arbiter's own directory.

**Fix.** [The design was undone](../decisions/a-generation-is-noted-in-the-shares.md). Such a token stays in its era, and needs no note.

**Test.** `tokens_stay_in_their_era_though_gateways_have_just_started_or_are_left_out_or_they_reseed`.

**Cost.** The two limits that the design was to remove are back.
