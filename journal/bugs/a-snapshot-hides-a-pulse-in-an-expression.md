# A snapshot hides a pulse in an expression

**Found by** reading the code.

**How it showed.** A write set the interlock `2 * A + B > 1`, and the next cleared it. A holder that took a revision meanwhile let the motor run.

**Cause.** The log kept only the values that halt by themselves. An expression's operand was none.

**Fix.** It keeps the last eight values of each such operand.

**Test.** `no_revision_lets_the_next_write_hide_one_that_set_an_interlock`, a story in `undone_halts.rs`.

**Cost.** A few bytes in each write of an operand.

**What it left.** Eight later values, before the next step, could still push a pulse out, and any longer list has an end too. So [the file now defines a stop](../decisions/the-file-defines-a-stop.md), whose pulse is kept however many writes follow, and no operand is remembered.
