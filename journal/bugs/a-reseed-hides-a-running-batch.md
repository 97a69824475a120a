# A reseed hides a running batch

**Found by** an outside test of the fixes.

**How it showed.** A batch runs on unlisted, and its hold, stop and abort get 409, if the survivor of a reseed had missed its start.

**Cause.** Control's state has the batch, and the log's book has not. Control does not notice a book that is shorter than what it has saved, and the API goes by the book alone.

**Fix.** A holder whose log is level with the state, and still lacks some of the batch's saved lines, enters a `gap` with the recipe and parameters. It then enters the batch's state and each step's, and has any question asked again. The batch is not held, since control has forgotten nothing.
A halt now goes by control's own points wherever those are ahead of the record. So it also gets through under a plain token, where a survivor lists such a batch as unsaved.

Entering `begun` again was rejected: after a blackout, that record would pass for whole, and a resume would repeat the lost steps. One line with every step was rejected too, since a recipe's steps have no bound and the outbox has one.

The same hole misled the reader of a record. It joined two batches into one, gave one step's outputs to an earlier step of that phase, and listed a batch as running for ever. It now splits batches by their numbers, and calls such a batch `ended`.

**Tests.** `a_batch_that_a_survivor_has_missed_is_listed_and_aborted_and_the_next_follows_a_reseed`, `whichever_lines_a_reseed_gives_up_the_record_shows_the_batch_and_its_question_again` and `a_batch_that_a_reseed_had_lost_runs_its_logic_for_an_abort_after_a_blackout`.

**Cost.** Two words for each unit, and two kinds of line, in protocol 15. Until an upgrade is finished, only the batch's state is entered again. A state that is entered again bears the time of the reseed.
