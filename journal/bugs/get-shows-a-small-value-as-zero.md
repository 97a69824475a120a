# `baton get` showed a small value as zero

**Found by** an outside test.

**It showed** as 0 for 0.000004 mbar.

**Cause.** It printed five decimals at most.

**Fix.** It prints at least four significant digits.

**Test.** `a_small_value_keeps_four_digits`.

**Cost.** None.
