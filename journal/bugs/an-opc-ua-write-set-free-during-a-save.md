# An OPC UA write that is set free while a newer one is being saved overwrites it

**Showed.** A client gave up writing 11 at copy a, and wrote 22 at b. That had its version, or b was about to hear so, when the 11 reached a. The 11 got a higher version, [its quorum read](a-hasty-opc-ua-client-is-overwritten.md) of a and c found nothing, and it was saved. The 22, which b went on to save, could no longer win.

**Cause.** A quorum read shows the writes that are saved, and not those that have a lower version and are yet to be.

**Fix.** The read waits until those have ended (`points/src/replica/rivals.rs`). The held-up write sends an enquiry. Each copy raises its counter to that version, and says when each other copy last queried it, and below which version its own writes of those points have ended.
A write that a majority has not heard of must still query one of them, and so gets a higher version. Any other is at a copy that they name, whose answer is waited for. If that one has been silent for 300 ms, the held-up write is refused.
A write waits only for lower versions, so no two wait for each other. The enquiry names the points, in 1,024 bits, or slow writes of different points at different copies would go one at a time.

**Test.** `a_write_that_is_set_free_while_a_newer_one_is_being_saved_is_refused` and the four after it. The model `held_up` came first. It holds for 3 copies, and once by hand for 4, in 4,389,316 states. It needs each of its five rules.

**Cost.** Two messages in protocol 8, which only a slow OPC UA write causes, and one more round trip for that. It is refused while its copy cannot hear another that is taking writes, whatever their points.
