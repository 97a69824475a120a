# A write's withdrawal dies with its writer

**Showed.** B's write reaches C and fails, while C is cut off. B tells the others so and dies, or it only restarts. When C returns, the valve moves to the failed value.

**Cause.** Only the writer told of a [withdrawal](../decisions/a-write-that-failed.md), and only from memory.

**Fix.** Every copy that hears of one passes it on, and keeps it in its log until all the others have confirmed it. The `points` model already lets the writer's word arrive at any time, by any way, and after any restart.

**Test.** `a_failed_write_stays_failed_if_its_writer_told_anybody_before_it_died`, and the two after it.

**Cost.** A new kind of record, so format 5. A failed write costs each copy a sync, and a message to each of the others. [Some cases remain](what-no-design-can-save.md#a-failed-write-lands-late).
