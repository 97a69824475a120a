# A returning value changes its unit

**Found by** an outside test.

**How it showed.** A removed point's 110 °F returned as 110 °C, with no warning.

**Cause.** A dormant value keeps its number, and nothing of its meaning.

**Fix.** None yet, and none was tried.

**Test.** `a_returning_value_changes_its_unit_unsaid`, which is expected to fail.

**Cost.** None.
