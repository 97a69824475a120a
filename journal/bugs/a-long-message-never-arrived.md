# A long message never arrived among short ones

**Showed.** An empty disk did not refill while large batches flowed.

**Cause.** The receiver made room by forgetting its oldest message, which was the long one still arriving. Its sender repeats no piece that has had a receipt.

**Fix.** The oldest whole message goes first, and failing that the one unheard for longest.

**Test.** `a_long_message_arrives_however_many_short_ones_overtake_it`, `an_empty_disk_refills_under_a_storm_of_large_batches`.

**Cost.** None.
