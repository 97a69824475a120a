# A copy seemed to show a part of a write

**Found by** the simulator, in seeds 11004000 and 11025908.

**Cause.** A second survivor with a shorter log replaced one point of the first one's batch, and was merged first. Its value rightly won, but kept a lower version than the rest of the batch.

**Fix.** When the earlier write comes, the later value gets that entry's version, as it does if they come in the other order.

**Test.** `a_survivors_batch_is_seen_whole_though_a_later_survivor_has_replaced_a_part`.
