# A gateway refused to start, long after it had been given another line's rack

**Found by.** An outside test of the runbooks on several machines.

**Showed.** After a reboot it said that two holders would drive the rack.

**Cause.** It compared its newest revision with the other line's file in a share that nobody had to copy.

**Fix.** Only a gateway that starts on a file, which anybody may have edited, compares that. A revision [was checked with the other lines](../decisions/a-change-counts-on-the-nodes-word.md) when it was applied.

**Test.** `a_gateway_starts_and_leaves_a_skid_safe_though_its_hosts_files_give_that_to_another_line`.

**Cost.** None.
