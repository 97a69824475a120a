# The console asks for an amount with no unit

**Found by** the first test of a dose's question in a browser.

**How it showed.** The box had no unit, and its range of 0 to 86400 was cut to "0 to 8640". The step's name ran into the question. **Resume** was offered, and could only be refused. An upper end that nothing bounds was a row with no value.

**Fix.** The box, a refusal and the receipt say `s`. **Resume** waits for the answer. The record's row says `unknown`, in the console, the command and their exports.

**Test.** `crates/baton/tests/console/doses.py`.
