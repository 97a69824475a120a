# A long expression is always bad

**Found by** an outside test.

**How it showed.** A calculation of 500 square roots passed `baton check`, and was always `bad`.

**Cause.** Expressions had a budget of instructions that no guide gave and no check looked at.

**Fix.** The budget is gone. An expression has no loop, and the limit on its size already bounds it.

**Test.** `a_long_expression_is_computed`.

**Cost.** None.
