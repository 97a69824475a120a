# A resume started a skipped step's pump

**Found by** an outside test.

**Showed.** A dosing pump tripped. Its step was skipped, and the resume ran the pump until the batch ended: 278 kg went in of 100.

**Cause.** The batch's watch on its motors still wanted the pump. The trip had left no loan, so the resume took it for one that a revision had taken away, and gave it to the batch.

**Fix.** That watch ends with the hold, and only the record's loans start a motor again. A skip puts rest in each loan that the step could move. See [a request ends with its step](../decisions/a-request-ends-with-its-step.md).

**Test.** `a_resume_does_not_start_the_tripped_pump_of_a_skipped_step`. The generated tests gave every dose `owns`; `nothing_moves_on_the_word_of_a_step_that_was_skipped_or_run_by_hand` does not.

**Cost.** One line of the record for each skip.
