# A blind follower keeps heating after an abort

**Found by** an outside test.

**How it showed.** An abort gave a master a cold setpoint. Its follower's meter was dead, and the steam stayed at 50%.

**Cause.** Only the loops of one cascade were watched for blindness.

**Fix.** [Rest travels down a chain](../decisions/rest-travels-down-a-chain.md). The master says that an abort relies on it, and each follower watches its own readings. So one blind follower shuts no other.

**Test.** `a_blind_loop_below_an_aborts_setpoint_rests_until_it_sees_or_is_moved`, in `crates/control/tests/line/owners/chains.rs`.

**Cost.** None.
