# A survivor's lost write was called saved

**Found by** an outside test.

**How it showed.** A survivor's keyed write of 40 gave way to a saved 20 that it had missed. A repeat got `saved: true`, and the last record said 10 → 40.

**Cause.** An adoption entered a write's key and record without a look at what had become of its values. No release had that.

**Fix.** The log notes the saved values that have won. The key then gets a refusal, 409, and the record's words name the value that stands. At first its `was` and `value` were the winner's too. An outside check then found one saved write in two records, so they are the survivor's own. Making the repeat anew was rejected: the winner may be the later write.

**Test.** `the_repeat_of_a_survivors_write_that_has_given_way_is_not_called_saved`, `the_record_of_a_survivors_write_that_gave_way_has_its_own_value_and_names_the_winner`, and the model `adoptions`.

**Cost.** A new refusal in protocol 15, and a byte in each survivor's record. A write whose point is written again between the entry of its values and that of its key is also said to have given way.
