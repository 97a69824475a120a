# Lost disks revived a revoked token

**Found by** an outside test.

**Showed.** A token was revoked and no share was copied. Every copy then lost its disk, the line was reseeded, and the token wrote again.

**Cause.** The copies had only the list in their shares, and no command offered them the directory's.

**Fix.** The arbiter's delivery offers it after a loss of disks, and so does every command on tokens.

**Test.** `a_revocation_outlasts_the_loss_of_every_disk`.

**Cost.** From their start until one of those commands, such copies still go by their shares. Nothing on those hosts knows better.
