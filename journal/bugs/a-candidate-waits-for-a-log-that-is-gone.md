# A candidate waits for a log that its voter no longer has

**Showed.** In seed 37 of the log's storms with tokens, a reseed's candidate had every vote, and never led.

**Cause.** A voter named its 38 entries, and then fetched a snapshot of 45 committed ones. The candidate kept that first answer, and asked for a log that ended at 38. Each request renewed the voter's trust in it.

**Fix.** A ballot has the voter's last answer. After its promise a voter gains only committed entries, so that is as safe as the first.

**Test.** That seed, in `copies_come_to_one_state_after_random_reseeds_provisional_elections_and_survivors`.
