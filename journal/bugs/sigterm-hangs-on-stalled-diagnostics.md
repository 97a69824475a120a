# A node or an adapter cannot end while nobody reads its diagnostics

**Showed.** After 256 unread lines, a copy was still there 10 s after SIGTERM, with its ports and its lock. A node or an adapter that failed hung on its last message.

**Cause.** The logging library's guard prints when its queue is full. The last error, and the report of a panic, were written by the thread that had to exit.

**Fix.** Nodes and adapters use the same spool as `up`, and the library is gone. A process waits 300 ms for its diagnostics, 2 s for its last error, and 300 ms for the report of a panic, and then ends regardless.

**Test.** `sigterm_ends_a_copy_that_has_said_hundreds_of_things_that_nobody_has_read` and `an_adapter_that_fails_exits_with_1_though_nobody_reads_why`. For the panic, `a_panic_ends_the_process_though_nobody_reads_its_report`.

**Cost.** Lines that have not been read by then are lost.
