# A file that is put back is ignored

**Found by** an outside test.

**Showed.** An expired file was put back. It was not read until a restart, and was then deleted.

**Cause.** The folder was listed only at a start, and the file looked like any that is due to expire.

**Fix.** The folder is listed every 2 s. `kept-since` notes how far expiry has come, and an older file is left alone. See [the design](../decisions/history-that-lasts.md).

**Test.** `a_file_that_is_put_back_is_read_and_stays`.

**Cost.** That listing, of about a thousand names for a week.
