# Copies that start before the gateways overlook an old disk

**Showed.** C is down while A and B save a write. After a blackout A's disk is empty and B's is an old image. The copies start first, and within 3 ms they have caught up, without the write. The gateways knew that B's disk was old.

**Cause.** A cold start asked every copy, and no gateway.

**Fix.** It waits for half the gateways, or for a lease, through which the copies are silent anyway. If a disk is known to be lost, one old image is enough to lose a write, so it then waits for at least one gateway however long that takes.
Until one runs there is nothing to drive. The line then finds two bad disks, and asks for a reseed.

**Tried.** Waiting for half the gateways without a limit. Two stories in `forgetting.rs` failed: with an empty disk and three gateways of four away, the fourth could no longer be admitted and driven.

**Weighed later, and not built.** Every cold start could wait for a gateway, and not only one beside a lost disk. That helps only if *most* copies are images with no sign, and the gateways start over a lease later.
It would stop reads and writes after every blackout until a gateway runs, and one gateway that was away or is blank would end the wait in ignorance.

**Test.** `copies_that_start_before_the_gateways_beside_an_empty_disk_do_not_overlook_an_old_one` and `two_old_images_are_found_out_by_gateways_that_start_a_moment_later`.

**Cost.** When every copy starts at once, one of them with a lost disk, they answer no reads or writes until a gateway runs. [Some cases remain](what-no-design-can-save.md#two-bad-disks-of-three-lose-a-write-and-nobody-is-told).
