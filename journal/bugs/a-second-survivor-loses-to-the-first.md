# A second survivor's write loses to the first one's

**Closed** by [merges](../decisions/survivors-on-the-log.md), which replace the counters below.

**Showed.** A and C save a write that B misses. C becomes a survivor, takes a second write, and dies. The gateways restart, and B becomes a survivor and takes a third. When all are back, they show the second.

**Cause.** A survivor [counts in the gap above the newest write that it holds](a-survivors-write-replaces-a-later-saved-one.md). C's gap is a step above B's, and only control's state, which the restart erased, could have told B so.

**Fix.** A survivor tells the gateways its newest counter, as soon as it begins and then with each report. They keep it on disk and tell every copy, and the next survivor counts on from it.
Every token needs the gateways, so this does not depend on the two survivors having met. It also lifts the limit of a thousand writes by the first.
A majority's later writes still win: the `order` model lets a survivor count on from any write that has a version, another survivor's included.

**Tried.** At first every copy raised its counter to the gateways'. One with an empty disk then leapt from there when it learned of a reseed, further than the count of tokens allows for.

**Test.** `a_second_survivors_write_replaces_the_firsts_even_if_it_has_missed_a_saved_one`, and the two after it. For the leap, `to_replace_a_disk_after_a_reseed_and_a_token_makes_no_counter_leap`.

**Cost.** Two numbers in a copy's reports, in a gateway's answers and in its `positions`. A second survivor's write now also replaces a saved one that the first had and it has missed, which is the order in which they were made.

## If every gateway forgets

**Showed.** The same, with every gateway's disk lost between the two survivors.

**Fix.** The arbiter has not forgotten. A request for a token now names the newest write that its copy holds, and the copy signs that number. The arbiter records it, and each token carries the highest so far. Its survivor counts on from there, if the signature is good.

At first nobody signed. One request that was altered, or that came from another plant's line of the same name, then let every later survivor replace writes that a majority saved after its own.

**Test.** `a_second_survivors_write_replaces_the_firsts_even_if_every_gateway_has_lost_its_disk`, `a_token_carries_the_newest_write_that_any_earlier_survivor_held`, `a_counter_that_the_line_never_reached_lets_no_later_survivor_beat_a_saved_write`.

**Cost.** A number and a signature in each request and token. The arbiter has no node's key, so it records a false number too, and survivors then do without this protection until the line has counted past it.
Nor do they have it from a number that was signed before the keys were last rotated.

**What remains.** The arbiter knows only what C held when it asked. If A and C save a write after that, and no gateway remembers, B's run is the same as one in which C's token was never used, and A and C saved their write only after B's, behind a cut.
That write must win there, and so it wins here, and C's is above it. No order that is fixed when the writes are made can get both right. `a_second_survivors_write_wins_if_the_first_has_learned_of_a_saved_write_since_its_request` runs both histories, shows that they give the same counters, and is expected to fail.

Nor does the arbiter know how many writes C took, and each token begins only 1,024 further into the gap. Wherever B begins, C may have counted beyond it, unless C refuses writes sooner.
The only way out of either is for survivors to refuse writes, a stop among them. That is worse than a logged conflict between two writes of which neither was called saved.

## A new version for the beaten write

If no order that is fixed beforehand will do, B's write might get a new version once C's is known. A write's place in its gap says roughly under which token it was taken. Three such rules were built, and each made a worse bug.

| The rule | What went wrong | Story |
|---|---|---|
| B keeps its write even when it is beaten, and writes it again just above an earlier token's | This cured the story above, but values went backward. The valve went from B's value to the saved one, and back. With the saved write on another point, every copy showed B's value, then C's, and then B's again | `the_second_survivors_write_never_comes_back_once_it_has_been_replaced` |
| The same, only while B's write is neither beaten nor proposed | It helped in one of six orders of return. And once the arbiter had lost its record and numbered its tokens afresh, an old unsaved write replaced later ones that were saved, with no disk lost | `a_first_survivor_does_not_replace_later_writes_if_tokens_were_numbered_afresh_since` |
| C gives way, and writes a later token's value again just above its own | It did not cure the story above. A first survivor that had taken 2,500 writes passed for the later one, and won, with no disk lost | `a_second_survivor_does_not_give_way_to_a_first_that_has_counted_further_into_its_gap` |

To put the token's number in every version would spare the last rule its mistake, but not that of the second, since it too would trust those numbers.

If the saved write is on the same point, no rule can work. B meets A while C is still away, and must take the saved value over its own, as in the history in which C's token was never used.
C has already shown that value, and then its own. So B's write is below the saved one, and that is below C's, in any order through which values never go backward.
