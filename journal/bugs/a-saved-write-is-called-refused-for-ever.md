# A saved write is called refused for ever

**Found by** an outside test.

**How it showed.** A copy had missed a revision that widened a span. It refused the repeat of a write that had been saved under that revision. Afterwards every copy told the client to ask anew, under another key.

**Cause.** The refusal's entry did not name the revision by which it was made, so the log took it. It has a key of its own, so that a corrected body may use the client's, and that key was looked up first.

**Fix.** The entry names the revision, and the copy waits for the log's verdict on it, where it used to look for the key every 2 ms. With no verdict it says 503. A write's own key is looked up first, and again after that verdict.

**Test.** `a_copy_that_has_missed_a_revision_does_not_refuse_what_the_others_have_saved_under_it`.

**Cost.** None.

**What failed.** One key for both was weighed. It would keep a client from correcting a refused body under its key, which it can today.
