# A failed write lands after a blackout

**Showed.** B's write reaches C and fails, while C is cut off. A and B run on without it, and both know that it failed. Then all restart, as when somebody cycles the power to end the cut, and the valve moves to the failed value.

**Cause.** A cold start took up whatever was pending on any disk. A disk did not say whether a write-back had counted on it, so [a withdrawal](a-withdrawal-dies-with-its-writer.md) proved nothing.

**Fix.** A disk now says that it is *bound* before it counts toward a write-back. Starting copies tell each other what is withdrawn and what is bound, and drop a write that is the first and nowhere the second.
The `points` model holds with this, and loses a saved write in 9 steps if the disks do not say so.

**Tried.** At first a withdrawal that came in a snapshot was only noted. A provisional helper then passed it back, which counted as having heard it, and kept the write. `a_failed_write_stays_failed_after_a_cut_on_a_provisional_line` caught that.

In two ways the first version also dropped a write that a write-back had saved. A reseed dropped it too, though the disks that were bound may be the lost ones, and a copy with a sound disk then read an older value than before.
And a provisional copy let go of it when the withdrawal came, and could serve without it. A reseed now drops nothing, and a copy that is not yet serving keeps whatever a peer is bound to. Neither touched a write whose client was told "saved".

**Test.** `a_failed_write_stays_failed_when_a_blackout_ends_the_cut`. `a_withdrawn_write_that_a_write_back_has_saved_outlasts_a_blackout_and_a_lost_disk`,
`a_reseed_keeps_a_withdrawn_write_that_a_copy_with_a_sound_disk_has_shown` and `a_provisional_copy_keeps_a_withdrawn_batch_to_which_a_peer_is_bound` hold the other side.

**Cost.** Another kind of record in format 5. To write back a client's write takes one more sync, and up to two. A write that goes straight through costs what it did.
