# A write whose client hung up replaces a later saved one

**Showed.** A copy was cut off for 0.8 s. A client wrote 90 there, hung up after 0.3 s, and saved 20 at another copy. Every copy and the valve ended at 90.

**Cause.** The copy looked for the client only when the request arrived. It went on asking for a majority's counter, and then picked a version above the newer write's.

**Fix.** Before it handles any message, the point thread drops each write whose client has gone and whose version is not yet reserved. One whose version
[is reserved](an-unanswered-write-replaces-a-saved-one.md) goes on, since a majority may hold it, and the later write outranks it however long its proposal is delayed.

**Test.** `a_write_that_was_given_up_at_a_cut_off_copy_does_not_replace_a_later_one`, `a_write_that_was_given_up_and_whose_proposal_is_delayed_does_not_replace_a_later_one`,
and on real processes `a_write_whose_client_hung_up_is_not_saved_when_a_majority_answers_after_all`.

**Cost.** A client that sends a write and closes its connection without waiting can no longer count on it.

## Seen again

`a_write_whose_client_hung_up_is_not_saved_when_a_majority_answers_after_all` failed once in about 30 runs, in the first seconds of a whole test run on a loaded machine: the abandoned write was saved. Alone it passed 25 times.
There were two guesses. One was that the copy led the log in that run, and may append a write after it has begun to call its values stale. That was wrong: with each copy alone in turn, 72 plants of 72 passed at a load of 60.
The other stands, though it was not caught in the act. The test hung up by closing its socket, and a child of another test holds every socket from its fork to its exec. Some 190 tests fork in those first seconds, so the copy may have seen no hang-up at all.
The test now shuts the connection down, which acts whoever holds it, and tries all three copies.
