# Floors, reviewed

**Verdict.** No history was found in which two copies command at once. Five faults were, in which a gateway stays dark, an epoch falls or an old state passes for exact, beyond the price that [floors](floors.md) first stated.
The reader had written none of it. Each suspicion came from reading, and was then tried as one story, before the change and after it.

## What was found

| History | Before | With floors, as first built | Cause |
|---|---|---|---|
| 1. A gateway restarts. Two copies give it its floor, and die. The third gets a token | driven | **dark for good,** while its sibling is driven | The holder's permit compared the token's epoch with the floor. The rules and the model say that a token needs none |
| 2. A token that opens a generation is signed, and never delivered. Later an ordinary one drives, its survivor dies, and the gateway loses its disk | it waited | **the epoch fell,** from 68,719,482,882 to 8,192, with no warning | The arbiter stays above its last record, so every later token is in a generation that no majority knows. It warned only of the first. An unused token of an earlier release, or a damaged record, would do the same |
| 3. Three gateways of four restart, 1.2 s apart | gaps of 1,814, 1,862 and 1,666 ms | **3,806, 2,606** and 1,600 ms | Each death leaves a grant that the holder waits out before it meets any floor |
| 4. Beside a dead copy, a machine with a copy and a gateway reboots. That copy gets a token | the majority takes the line back | **dark when the token ends,** in 10 more of 18 variants on a strict line | The copy needs the gateway's word, which needs a majority, which needs the copy |
| 5. A token leaves a gateway out. Its survivor dies, and the other gateway gets an empty disk | it waited | **the state from before the token passed for exact** | Any sibling with a fence was a witness |

1, 2 and 4 are now mended, and 5 in part, as [floors](floors.md#what-a-second-reader-found) tells. 3 is a stated cost.

**Siblings do pay for a restart, if one of them is slow.** The holder fences them all, and waits for the slowest. These are a healthy sibling's longest gaps, each 100 ms before the change:

| While a gateway restarts | Gap, in ms |
|---|---|
| A third is deaf or mute; every disk hangs; clocks are 10% off | 100 |
| Its link takes 60 ms, or 200 | up to 156, or 204 |
| The only other voter's takes 150 ms | 160 to 223 |
| The third has a write in flight for 200 ms, or without end | up to 210, or 1,232 |

## What held

`stories/floors_under_faults.rs` has these: late answers to an earlier life, a stand-in's vote, a sibling in a crash loop, a dose that is asked for during the election, a reseed, and a forgetful gateway whose clock is five times too fast beside a survivor's slow one.
Old ceilings with their mark were only read: the bit now passes for an owner, which is harmless.

Two suspicions were wrong. A link that carries only 200 bytes seemed to have got worse, but the dated fence is just longer: at 180 the line stalled before too. And two gateways in crash loops did not keep a third dark.

## The model and the code

- The model has no permit, so it could not show 1.
- It excuses a lost disk under *any* token in a generation that no majority knows. That is wider than the stated price, and hid 2.
- It owes output only once both voters have learned an epoch, which hid 4.
- It has no states and no clock, so 3 and 5 are outside it. Nor has it a provisional copy's answer from its ceiling.

## The tests that were changed

Most are as strict, or stricter: they named the pass, the seal, the fence's second copy, a ceiling's mark or a wait, or they were expected to fail and now pass. The audit and the outside checker excuse less than before.
The two `overtaking` stories that now freeze a gateway were run in their old form. They fail only where they set the scene, since a start now brings an election.

**Four that passed now assert the opposite,** as limits. Their mechanism is gone, but so is the property:

| Story | What is given up |
|---|---|
| `a_token_is_above_an_era_that_only_a_gateway_which_it_leaves_out_knows_of` | Order between a token and a gateway that it leaves out |
| `a_survivor_that_has_restarted_remembers_a_token_that_left_out_the_gateways_siblings` | The alarm for an old state, though the survivor is running |
| `nor_can_a_whole_majority_whose_clocks_stood_still`, `nor_does_control_go_on_unannounced_from_before_the_token` | The same alarm, after a majority was paused |

Two tests of a known issue about that alarm became limits too. `a_blank_sibling_does_not_confirm_an_old_disk` lost its audit, which it still passes.
The sweeps now withhold a token if `forgets_an_era`, which judges by the epoch that the product chose. It could hide a token that ignores a sibling's fence.
One new check was empty: a gap that begins before `forget()` is not counted, so a restarted gateway's came to 100 ms.

## The fixes, read in turn

**Verdict.** A third reader found no overlap, and no gateway left dark. Each fix does what its story shows. But one let an epoch fall, and two reach less far than was written. Each finding has a story in `floors.rs`.

| Fix | What was found | What was done |
|---|---|---|
| 1 | Nothing. The gate still judges each command | |
| 2 | **The arbiter also passed over a generation that had been used,** if the gateway came back on an image. The next token's epoch fell from 68,719,476,738 to 6,145, though the arbiter's records were whole | Mended, in the model too. Only a *driven* gateway shows that a token was unused. Otherwise the token stays above the record, and the arbiter warns of the generation, which it did not before |
| 4 | **A majority's epoch can stay below an earlier majority's.** The copy's ceiling is taken as certain, but may be from an image. It takes a copy and a gateway on images, a second copy dead, the third cut off for more eras than that ceiling has room for, and a token | A limit: to every running node it is history 4. The guides had said that the next majority is always above |
| 5 | **A left-out sibling still vouches for an old state, if it was cut off and never restarted.** "At work" means only that it has obeyed once in this life | The guides already said so. It is now a story of the known issue below |

The model could not show the first, since it excuses any token that falls at a gateway whose disk lacks its era, whatever the arbiter knows. It still does.
A unit test did show it, and was changed with the fix: `a_token_is_above_a_generation_in_the_records_of_an_earlier_release` was given a fence in that generation, so it passed with no record at all. It has its low fence back, at gateways that have just started.
The other changed tests are as strict or stricter. The story of 4 now also asserts that its token drove.

**The upgrade, on real processes.** Six plants were made and run by release 0.1.0 (a8ef3ef6), with a token, then stopped and started with the build that had these four fixes.
Either the majority had returned; or the token was in force, and all copies started; or it was in force, and the survivor started alone and got a new one. Each ran with a token in its era, and with one that opened a generation.
All six drove again, and took another token and gave it back. Every copy had all 500 or 600 written values, the survivor's unsaved ones too. `baton audit` found no falling epoch and no overlap.

**`an-old-state-passes-for-exact` is a known issue, and no limit.** The last release told some of these histories apart, by its seal or by waiting. So all its stories now ask for the alarm, and are expected to fail.
The alarm was not restored: that takes the seal back, or an approximate start after ordinary reboots beside a dead copy.
