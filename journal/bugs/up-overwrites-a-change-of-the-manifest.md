# `baton up` overwrites a change of the manifest

**Found by** a test of `baton line remove`, once, on a machine with a crowded disk. The removal said that a copy was still running, and no copy had been told to stop. The cause is by reading.

**Cause.** Just after its start, `up` read the manifest, put a new link to the console in it, and saved it, without the lock that every other change takes. A removal between the read and the save was undone.

**Fix.** `up` saves the link under that lock, and does not save it if another command has the lock. A command waits ten seconds for the lock, as a rollout already did.

**Test.** `up_leaves_the_manifest_alone_while_another_command_is_changing_it`.
