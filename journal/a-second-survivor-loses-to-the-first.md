# A second survivor's write loses to the first one's

**Showed.** A and C save a write that B misses. C becomes a survivor, takes a second write, and dies. The gateways restart, and B becomes a survivor and takes a third. When all are back, they show the second.

**Cause.** A survivor [counts in the gap above the newest write that it holds](a-survivors-write-replaces-a-later-saved-one.md). C's gap is a step above B's, and only control's state, which the restart erased, could have told B so.

**Fix.** A survivor tells the gateways its newest counter, as soon as it begins and then with each report. They keep it on disk and tell every copy, and the next survivor counts on from it.
Every token needs the gateways, so this does not depend on the two survivors having met. It also lifts the limit of a thousand writes by the first.
A majority's later writes still win: the `order` model lets a survivor count on from any write that has a version, another survivor's included.

**Tried.** At first every copy raised its counter to the gateways'. One with an empty disk then leapt from there when it learned of a reseed, further than the count of tokens allows for.

**Test.** `a_second_survivors_write_replaces_the_firsts_even_if_it_has_missed_a_saved_one`, and the two after it. For the leap, `to_replace_a_disk_after_a_reseed_and_a_token_makes_no_counter_leap`.

**Cost.** Two numbers in a copy's reports, in a gateway's answers and in its `positions`. A second survivor's write now also replaces a saved one that the first had and it has missed, which is the order in which they were made.

**What remains.** No gateway may know: all have lost their disks, or none heard C's point plane. B's run is then the same as one in which C's token was never used, and A and C saved their write only after B's, behind a cut.
That write must win there, and so it wins here, and C's is above it. The only way out is for survivors to refuse writes, a stop among them, until gateways with sound disks have answered. That is worse than a logged conflict between two writes of which neither was called saved. `a_second_survivors_write_replaces_the_firsts_even_if_every_gateway_has_lost_its_disk` is expected to fail.
