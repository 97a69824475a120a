# OPC UA refused a Float at a span's end

**Found by** an outside test.

**It showed** as `BadOutOfRange` for 0.1, in a span that ends there.

**Cause.** Widened bit for bit, it is 0.10000000149.

**Fix.** It is taken as the decimal that it stands for, as readings are.

**Test.** `a_float_fits_a_span_that_ends_at_the_decimal_which_it_stands_for`.

**Cost.** None.
