# A bad sector is never mended

**Found by** an outside test.

**Showed.** One sector gave EIO. That copy answered 503 for good, and reported nothing.

**Cause.** Only three kinds of error counted as damage.

**Fix.** Every failed read does. Since such an error may pass, the file stays and is tried again until its seconds have been mended. See [the design](../decisions/history-that-lasts.md).

**Test.** `a_file_that_cannot_be_read_is_a_loss_and_stays_while_it_is_the_last`.

**Cost.** A damaged file that nobody can replace is reported until it expires or is removed.
