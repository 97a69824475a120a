# A program's fault named the wrong line after a revision

**Found by** an outside test, which operated a plant in Chromium.

**It showed** when two comments were added above it. The plan said "may act otherwise on []", and a second fault read "CODE is now -232".

**Cause.** A fault's code holds a line number, or an input's position, and nothing renumbered it.

**Fix.** The plan follows the line through a diff of the sources, and saves the new code with the revision. So the alarm and the commands agree with the console. A receipt gives the program's own words.

**Test.** `a_faults_mark_follows_its_statement_and_a_second_fault_is_said_in_words`.

**Cost.** The crate `similar`. Older journal entries keep their old numbers.
