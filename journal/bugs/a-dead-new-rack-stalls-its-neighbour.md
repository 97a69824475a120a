# A dead new rack stalled its neighbour

**Found by** an outside test of [an earlier fix](adding-a-rack-cuts-its-neighbours-dose.md), which caused it.

**How it showed.** A pair gained a rack that refused the writer at once, while the spare's connection was lost on the way.
With `timeout_ms = 400`, its other rack got no command for 0.3 to 0.4 s, in 11 revisions of 11. With the usual timeout, the pair switched and cut a dose there in 3 of 46.
Neither happened before that fix.

**Cause.** The writer had failed at the new rack while the spare still counted it as untried, which is better. The holder keeps back the writer's scans while a spare may save some outputs.

**Fix.** Only the writer counts a new device as untried. A spare counts it as failed until it has an answer, as it did before, so it leads only with proof.
On real processes no cycle or dose was then lost in 38 such revisions, in 30 that added a sound rack, or in 18 whose rack was off, mute or out of reach.

**Test.** `a_spare_that_awaits_a_new_devices_first_answer_does_not_lead_a_writer_that_has_failed_there`. It compares the two accounts that the holder goes by.

**Cost.** If only the spare reaches the new rack, the switch to it comes about 0.4 s later than before, with `timeout_ms = 400`.
And [a stop just after a dead rack is added loses cycles](a-stop-after-a-dead-new-rack-loses-cycles.md).
