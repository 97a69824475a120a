# A read-only folder refuses every token

**Found by** an outside test of a new design, before its release. Release 0.2.0 was sound.

**How it showed.** The arbiter's copy of the line's files was read-only. After a blackout `baton arbiter sign` failed, and the line stayed dark.

**Cause.** The token opened a generation, and the arbiter would not sign without noting that beside the line's file.

**Fix.** [The design was undone](../decisions/a-generation-is-noted-in-the-shares.md). Such a token stays in its era, and needs no note.

**Test.** `tokens_stay_in_their_era_though_gateways_have_just_started_or_are_left_out_or_they_reseed` holds the cause. Only the outside script makes the folder read-only.

**Cost.** The two limits that the design was to remove are back.
