# Parsing numbers outlasts the cycle

**Found by** an outside test.

**How it showed.** Five programs, within their budgets, parsed a real that is hard to round. The gateway took no command in 10 s.

**Cause.** A parse was charged by its length, but over 19 digits it can take a path that is a hundred times slower.

**Fix.** Such a parse costs 5,000 instructions. The sine of a huge angle, which has a slow path too, costs 100.

**Test.** `a_real_that_is_hard_to_round_is_paid_for`.

**Cost.** None.
