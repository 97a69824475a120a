# A survivor's abort is called a failure

**Found by** an outside test, on real processes.

**How it showed.** Under a token, `baton batch hold` and `abort` worked, but failed after 10 s with "the order is saved". It was not saved.

**Cause.** The copy looked for the order only in the saved record.

**Fix.** A survivor also goes by control's own points, and says that the new state is not saved.

**Test.** `the_first_of_two_operators_wins_and_a_survivor_ends_a_batch_but_resumes_none`.

**Cost.** None.
