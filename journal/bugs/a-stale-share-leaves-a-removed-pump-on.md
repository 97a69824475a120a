# A removed pump ran on, since an old share gave it to another line

**Found by.** An outside test of the runbooks on several machines.

**Showed.** The plan said that it goes to 0%. It did not, and the line was healthy.

**Cause.** A gateway spared any device that another line's file on its host had.

**Fix.** What a running gateway loses is always made safe, since nobody else can have it yet. For what it lost while it was off, it goes by the other lines' disks, and by the share only if that is as new as its own revision.

**Test.** `a_gateway_starts_and_leaves_a_skid_safe_though_its_hosts_files_give_that_to_another_line`.

**Cost.** None.
