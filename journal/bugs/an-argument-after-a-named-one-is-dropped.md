# An argument after a named one is dropped

**Found by** an outside test.

**How it showed.** `Net(Gross := 500.0, 120.0)` gave 500. `MUX` and `MAX` also took a later named argument by its place.

**Cause.** Arguments with no name were counted from the first input, whichever had been named.

**Fix.** It is refused if that input is taken. Later names of `MUX` and `MAX` are matched like the first.

**Test.** `a_statement_that_would_not_do_what_it_says_is_refused`.

**Cost.** None.
