# The later of two operators wins

**Found by** an outside test of the console.

**How it showed.** Two operators confirmed a start at once, with 700 and 800 kg. The batch ran on the later, and the first was told that the outcome was unknown. Answers did the same.

**Cause.** Each copy checked the saved record, which showed neither, and wrote.

**Fix.** Control takes the first. A copy also waits for a start or an answer that is saved already, writes on the condition that none has come since, and tells the loser who won.

**Test.** `the_first_of_two_operators_wins_and_a_survivor_ends_a_batch_but_resumes_none`.

**Cost.** A start or an answer can wait up to 1.5 s for another.
