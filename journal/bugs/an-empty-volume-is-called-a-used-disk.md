# An empty volume was called a used disk

**Showed.** `baton up --first-start` refused a data directory that existed and was empty, with advice that ends in a reseed.

**Cause.** It asked only whether the directory existed.

**Fix.** A directory with nothing in it but `lost+found` is empty. Where it cannot be replaced by a rename, as a mount point cannot, the first disk's files are copied into it.

**Test.** `the_first_disks_go_into_empty_volumes`.

**Cost.** None.
