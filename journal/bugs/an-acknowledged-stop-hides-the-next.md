# An acknowledged stop hides the next

**Partly open. Found by** a test that failed on a busy machine, `an_outage_under_fast_clocks_hides_no_later_one`.

**It showed** as no `SYS-STOPPED` after every copy had been down. An earlier stop had been acknowledged, and output had been back for half a second in between.

**Cause.** The end of a stop takes two looks, a second apart, to reach the record. If output stops again before then, the first stop still stands on record, and was taken for the second. So its acknowledgement covered both. The wrong clocks had no part in it.

**Fix.** An acknowledged stop that was raised over 2 s before an outage began is not that outage's, which is entered anew. One that nobody has acknowledged is still listed, and stands for both.

**At first it stayed open.** After a blackout behind a pair nobody knows when the outage began, so the earlier stop still covers it. To enter every such outage anew would repeat the alarm of one that was acknowledged while it lasted.

**Tests.** `an_acknowledged_stop_whose_end_is_not_on_record_hides_no_later_one`. `an_acknowledged_stop_hides_no_blackout_of_unknown_length` is expected to fail.

**Cost.** A new leader whose clock is seconds ahead can enter an acknowledged outage of the last minute once more.

**Ended** when [records came to be made where things happen](../decisions/records-are-made-where-things-happen.md). An outage whose start nobody saw is raised anew, which may ask twice. The test is `an_acknowledged_stop_hides_no_blackout_of_unknown_length`.
