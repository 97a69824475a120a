# A question shows words that the phase replaced

**Found by** an outside test, on real processes.

**How it showed.** A phase assigned new words to a prompt. The operator was told to add the acid twice, and never the melamine.

**Cause.** A question had the initial values of `Text`, `Low` and `High`.

**Fix.** It has their present values, and a change asks a new question.

**What would not do.** To refuse the assignment would make an upgraded node refuse a file that is running.

**Test.** `a_question_has_the_words_and_the_range_that_the_phase_has_assigned`.

**Cost.** None.
