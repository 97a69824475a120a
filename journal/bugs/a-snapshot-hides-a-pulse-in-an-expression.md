# A snapshot hides a pulse in an expression

**Found by** reading the code.

**How it showed.** A write set the interlock `2 * A + B > 1`, and the next cleared it. A holder that took a revision meanwhile let the motor run.

**Cause.** The log kept only the values that halt by themselves. An expression's operand was none.

**Fix.** It keeps the last eight values of each such operand.

**Test.** `no_revision_lets_the_next_write_hide_one_that_set_an_interlocks_expression`, a story in `undone_halts.rs`.

**Cost.** A few bytes in each write of an operand.

**Still open.** Eight later values of it, before the next step, can still push a pulse out. That is `many-writes-hide-a-pulse`, and `no_revision_lets_many_writes_hide_one_that_set_an_interlocks_expression` is expected to fail.
Any longer list has an end too. The log would have to work out the expression at each write, whose other operands may be sensors, or hold writes back until control has stepped. Neither has been tried.
