# A survivor ignored a repeat's age

**Fixed.** Test: `a_repeat_at_a_survivor_…` in `points`.

**Found by** an outside test.

**How it showed.** A write and a start got no answer from a dead copy. Somebody shut the valve and stopped the pump at the survivor. The repeats, with their age, undid both.

**Cause.** A repeat is judged by conditions in the log, and a survivor takes none.

**Fix.** A survivor refuses a repeat that has no stop, if it has taken a write of one of its points over 50 ms after the first try. A halt at another point of the same block is not looked at.

**Why the tests missed it.** The age was new, and was tested only with a majority.

**Cost.** None.
