# A late answer opens a lone unit's valve

**Found by** an outside test.

**How it showed.** The only unit behind a bridge answered 50 ms late, and its shut valve was written to 80%.

**Cause.** [The list of overdue answers](../decisions/whose-answer-it-is.md) is kept only where a bridge is evident. Keeping it for every device would add reads to a pair's switches, which needs measuring first.

**Fix.** None yet, and none was tried.

**Test.** `a_late_answer_opens_a_lone_units_valve`, which is expected to fail.

**Cost.** None.
