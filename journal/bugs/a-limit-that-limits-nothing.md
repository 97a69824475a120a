# A limit that limits nothing

**Found by** an outside test.

**How it showed.** `LIMIT(0,5, X)`, `LIMIT(20, 80, X)` and `LIMIT(80, X, 20)` passed. So did statements in braces, `FOR i := 10 TO 1` and the case `5..1`, which all do nothing.

**Cause.** The compiler did not look at their constants.

**Fix.** Each is refused. `LIMIT(X, 20, 80)` stays, since it gives what its author means. A loop whose ends are named constants also stays, since libraries use empty ones.

**Test.** `a_statement_that_would_not_do_what_it_says_is_refused`.

**Cost.** None.
