# A mending history cuts its answer short

**Found by** an outside test.

**Showed.** A history that had lost its disk answered for 40,000 points without the start of the time.

**Cause.** It borrowed one piece, of at most two million samples.

**Fix.** It borrows piece after piece, or answers 503. If a history that may have more is away, the answer says `incomplete`. See [the design](../decisions/history-that-lasts.md).

**Test.** `what_is_borrowed_comes_in_as_many_pieces_as_it_takes`.

**Cost.** Up to 40 MiB and 10 s for one answer.
