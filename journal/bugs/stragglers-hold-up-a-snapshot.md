# Stragglers from a queue that has gone hold up a snapshot

**Showed.** Seed 640191756, on a line of four with one copy dead. The copy that completes the majority had started behind a narrow link with a deep queue. It caught up only 2.1 s after that link had widened, and output was 0.1 s late.

**Cause.** Answers that had been in the queue went on arriving for seconds, among quick ones. Each showed its asker a round trip of seconds, so that copy rested for 400 ms before it sent any piece of a large message,
and the next straggler came before the rest was over. A snapshot of two pieces waited until the last had come.

**Fix.** A slow answer says nothing of the network if a heartbeat that left after its question has come back quickly. For a query, any peer's heartbeat will do, since the slow peer may be dead.
A piece's receipt is set aside only for that peer's own, so a queue on one link still slows what is sent over it.

**Test.** `late_answers_from_a_queue_that_has_gone_do_not_hold_up_a_snapshot`, in which catching up took 555 ms and now takes 3. The seed's copy catches up after 0.44 s.

**Cost.** If only one peer is behind a queue, the first pieces for it go without a rest, as they do when there has been no write. That is two, or up to eight if others' receipts have opened the window.
On a queue that all share nothing overtakes, so nothing is set aside. Of 1,200 storms [behind a deep one](a-burst-fills-a-deep-queue.md), 45 failed with this rule and 54 without.
