# An unsaved stop went unrecorded if its client did not wait

**Found by** an outside test.

**How it showed.** The copies could not save, and a client that waited 1.5 s stopped a pump. The pump stopped, and no record said who had done it.

**Cause.** The request made the record once it had its answer, and a request ends when its client hangs up.

**Fix.** The copy remembers the keys of the last halts that were carried out. A request that ends early makes the record if its key is among them.

**Test.** `a_stop_that_cannot_be_saved_is_recorded_though_its_client_does_not_wait_for_the_answer`.

**Cost.** None.

**At first it stayed open.** The copy records only what the holder has said is done, and the holder says that once, for a whole write. So there is no record if another stop of that write is for a gateway that is down, or if the client hangs up in the cycle before the holder's word.
That is `half-a-stop-goes-unrecorded`, and `a_stop_that_cannot_be_saved_is_recorded_though_its_write_has_another_whose_gateway_is_down` is expected to fail.
To record every halt that was sent would name stops that never acted. The holder would have to say which points are done, which changes its messages. That has not been tried.

**Ended** when [records came to be made where things happen](../decisions/records-are-made-where-things-happen.md). A stop is recorded as it is sent. The test is `a_stop_that_cannot_be_saved_is_recorded_though_its_write_has_another_whose_gateway_is_down`.
