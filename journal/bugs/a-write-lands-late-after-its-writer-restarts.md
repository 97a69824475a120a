# A write lands late after its writer has restarted

**Showed.** On a line of four or five, B's write reaches only C, which is then cut off. B loses its power before it has answered, and restarts. The others run on without the write. When C returns, the valve moves to it.

**Cause.** Only the life that took a write could [withdraw](../decisions/a-write-that-failed.md) it. The next life dropped it from its own disk, and told nobody.

**Fix.** A copy that reaches Serving has every write that was saved before it started. So one that an earlier life of its own took, and that it now lacks, was never called saved, and never will be. It withdraws that.
The `points` model holds with this, and loses a saved write in 7 steps if the next life withdraws before it serves.

**Test.** `a_write_whose_writer_died_before_it_could_fail_is_withdrawn_by_the_writers_next_life`. `the_writers_next_life_withdraws_no_write_that_it_called_saved` holds the other side.

**Cost.** That of any withdrawal. [Some cases remain](../decisions/a-write-that-failed.md#what-remains).
