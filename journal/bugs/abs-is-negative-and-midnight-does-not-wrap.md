# `ABS` is negative, and midnight does not wrap

**Found by** an outside test.

**How it showed.** `ABS` of the `INT` -32768 was negative, and 01:00 less two hours was 49 days. Nearby: `W = NOT 16#00FF` and `R >= SEL(G, 0.7, 0.9)` were false where they should hold, -7 was not below a `ULINT`, and `STRING_TO_INT('16#FF')` was 0.

**Cause.** Each worked in a type that cannot hold the result, or that the text never chose.

**Fix.** `ABS` widens as other arithmetic does, a time of day wraps, such literals take the other side's type, a sign is compared apart, and a string may be any literal. `INT_TO_REAL(I * 2)` still narrows to `INT`: the text names that type, and `UINT_TO_REAL(New - Old)` of a counter relies on it.

**Test.** `no_type_changes_what_an_expression_says`.

**Cost.** None.
