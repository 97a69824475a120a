# A copy that missed a reseed goes on beside an empty disk

**Showed.** In the log's model, and then in a story. C is out of sync, A dies, and B and C reseed and save writes. After a blackout A returns, B has an empty disk, and C is absent. A and B served without those writes.

**Cause.** By A's log only A and B are in sync, so they need no third. The gateways knew of the reseed, but a disk was old only if somebody remembered more of *that* disk.

**Fix.** A log that leaves a copy out is old too, if any node remembers that some copy joined a later reseed. A log with every copy in sync is safe without that, and to mark it would make an interrupted reseed need another token.
If no such node is in reach, this is the limit `two-bad-disks-can-lose-a-write-unnoticed`: a disk that missed a reseed is as good as an image.

**Test.** `a_copy_that_missed_a_reseed_does_not_go_on_beside_an_empty_disk`.
