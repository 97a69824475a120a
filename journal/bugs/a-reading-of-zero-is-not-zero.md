# A reading of zero is not zero

**Found by** an outside test.

**How it showed.** A float with the span -0.1 to 1.6 fell to 0.0, read 1.4e-17, and `PT <= 0` did not trip its pump. A float of 3.8 was also `bad` with `valid = [3.8, 20.5]`.

**Cause.** Scaling subtracts the low end and adds it again. Narrowing to 32 bits hides that rounding everywhere but at zero. The float was also widened bit for bit before it was compared.

**Fix.** An unscaled number is left alone, and a result within the rounding of its own terms is zero. The first alone would have left 4 to 20 mA scales wrong. A float is widened to the decimal that it shows as.

**Test.** `a_true_zero_reads_as_zero_under_any_scale` and `a_float_is_compared_as_it_was_typed`.

**Cost.** None.
