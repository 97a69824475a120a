# A float's fault code reads good

**Found by** an outside test.

**How it showed.** With `fault_codes = [0xC61C3C00]` or `[999,9]`, -9999 and 999.9 read `good`.

**Cause.** The first was taken for a quantity, and the second for two codes.

**Fix.** A whole code of a float now also matches as its bits. The parser does not say how a number was written, and none is needed: a small number's bits are subnormal, and so no value already. Two codes of a float with only a comma between are refused.

**Test.** `a_float_is_compared_as_it_was_typed` and `a_key_that_would_misread_or_mistime_a_device_is_refused`.

**Cost.** None.
