# A needed holder is called needless

**Found by** an outside test.

**Showed.** Only the holder reached a gateway, and `baton status` said that the loss of its machine would stop nothing.

**Cause.** Nothing asked whether another copy reached the gateways.

**Fix.** The command, which has every copy's status, now does. A single copy's own status still cannot know.

**Test.** Only the outside script shows it.

**Cost.** None was found.
