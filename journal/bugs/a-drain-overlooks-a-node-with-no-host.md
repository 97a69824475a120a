# A drain overlooks a node with no host

**Found by** an outside test.

**Showed.** One line named a machine, and another had its only gateway at the same address. `baton drain` said that the machine might go down.

**Cause.** Only names were compared.

**Fix.** A node with no `host` is on the machine of any node at its address.

**Test.** Only the outside script shows it.

**Cost.** None was found.
