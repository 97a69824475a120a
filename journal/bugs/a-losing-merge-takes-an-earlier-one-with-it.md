# A survivor's write that gave way took an earlier survivor's with it

**Showed.** We saw it while stating the rules for the `merges` model, and a story then confirmed it. No disk is lost.

1. A and C save 1, while B is cut off.
2. C becomes a survivor, shows 1, and takes 2.
3. The gateways restart. B becomes the survivor, and takes 3.
4. A and B meet. B had missed 1, so 3 gives way to it, rightly.
5. C returns, and drops 2. It has shown 1, 2 and 1, and logs no conflict.

G7 says that a survivor's write wins over all that it has seen. An older story had nearly this history, but its second survivor had restarted, so there was no leader to judge step 4.

**Cause.** The log kept one serial for each point, that of the last merge which it had judged, won or lost. Every lower serial counted as judged.

**Fix.** A merge that gives way is remembered apart, with the version that beat it (`log/src/state/lost_merges.rs`). It ends the earlier writes of its own token, and those that would have lost to that version too.
One that has the saved write's very value has lost nothing, and still ends all earlier ones. The state's annex has a new part for this. A refusal that an older snapshot holds keeps its old meaning.

| Also weighed | Why not |
|---|---|
| Forget refusals | A repeat of 3 lands once 2 has, and B shows 3, 1, 2, 3. The model finds it |
| Remember only the serial that lost | The same survivor's earlier write shows again. The model finds it in 6 steps |
| Keep one serial, and let 2 through while the point has a version that it saw | It needs no new part. But once C's first write has landed, its second counts as judged |

**Tests.** `a_first_survivors_write_replaces_a_saved_one_that_it_saw_though_the_seconds_gave_way_to_that`, and in the model `without_sparing_earlier_winners_at_a_refusal`, which is the old rule.
