# Thirty minutes became thirty months

**Showed.** `baton token add --expires-in 30M` made an operator's token for 913 days.

**Cause.** The library that reads lengths of time takes `M` for months. Structured Text takes it for minutes.

**Fix.** Every length on the command line goes through one function, which refuses `M` and names both meanings.

**Test.** `a_token_for_30_capital_m_is_refused_and_both_meanings_are_named`.

**Cost.** Months must be written out.
