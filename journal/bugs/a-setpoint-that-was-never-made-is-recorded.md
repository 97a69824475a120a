# A setpoint that was never made was recorded

**Found by** an outside test, which sent a setpoint and a stop in one batch while nothing could be saved.

**It showed** as a record of the setpoint, which had not changed, and none of the stop, which was carried out.

**Cause.** The record named the batch's first point, as was right for a survivor's write.

**Fix.** Each halt that went to the holder gets a record, and nothing else does. Its key comes from the write's, so repeats at other copies add none.

**Test.** `of_a_batch_that_cannot_be_saved_only_the_stop_is_recorded`.
