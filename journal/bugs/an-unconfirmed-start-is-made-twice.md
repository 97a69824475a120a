# An unconfirmed start is made twice

**Found by** [the simulator](what-a-strict-judge-found-in-pairs.md), and raised again by a review of the design. It is still open.

**How it shows.** A pair's writer makes an approximate start, and is lost before it says so. Its partner makes another.

**Cause.** The holder hears just what it would if the first had never arrived.

**What was tried.** The partner went on from the unconfirmed step, in place of the blank state. But it must still announce a start, since the first may never have been made, and its writer's alarm is lost with it.
So there were two announcements as before, and the judge found the second false in all three stories of this fault. Not to announce it would hide a true loss of memory. The change was taken back.

**Test.** `a_partner_announces_an_approximate_start_that_the_writer_may_never_have_made`.
