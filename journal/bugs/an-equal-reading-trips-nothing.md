# A reading that equals its limit trips nothing

**Showed.** A device gave 213 tenths, the console showed 21.3, and a pump with the interlock `FT = 21.3` ran on. `FT < 21.3` held for the same reading, and so did `FT > 21.7` at 21.7.

**Cause.** A reading has 32 bits and a limit 64. Widened bit for bit, 21.3 is 21.2999992.

**Fix.** Control takes a measured or computed value as the decimal that it is shown as (`model/src/precision.rs`), wherever it compares one. Rounding the limit to 32 bits would have been quicker,
but written points have 64: the lot numbers 20270108 and 20270109 would have become equal. A loop's arithmetic still uses the reading as it is.

**Test.** `a_reading_that_is_shown_as_its_limit_is_equal_to_it_and_neither_above_nor_below`.
