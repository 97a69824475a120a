# A copy that is told to stop hangs, or leaves writes off the record

**Showed.** After a clean exit, points held values that no `changes.log` had, not even as `unknown`. And a copy whose disk held up a sign-in was still there 12 s after SIGTERM.

**Cause.** The record was closed while requests were still under way. They wrote theirs as the runtime was dropped, and nothing waited for that. Dropping the runtime did wait for its threads that read and write files.

**Fix.** The runtime is ended without waiting for those threads, and only then is the record closed.

**Test.** `the_writes_that_are_under_way_when_a_copy_is_stopped_are_on_record`, `a_copy_leaves_though_its_disk_still_holds_up_a_sign_in`.

**Cost.** None. The record still gets only 300 ms to reach its disk.
