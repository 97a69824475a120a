# A second survivor's write loses to the first one's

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
That write must win there, and so it wins here, and C's is above it. No order that is fixed when the writes are made can get both right. `so_it_does_if_the_first_has_learned_of_a_saved_write_since_it_asked_for_its_token` runs both histories, shows that they give the same counters, and is expected to fail.

Nor does the arbiter know how many writes C took, and each token begins only 1,024 further into the gap. Wherever B begins, C may have counted beyond it, unless C refuses writes sooner.
The only way out of either is for survivors to refuse writes, a stop among them. That is worse than a logged conflict between two writes of which neither was called saved.
