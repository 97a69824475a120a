# The audit passes a dark pair

**Found by** an outside test.

**How it showed.** A paired line had no output for 12 s, and `--max-gap-ms 5000` passed.

**Cause.** A gap with no end was known by the `safe_state` record, which a pair never writes.

**Fix.** For a pair, a lease that has run out after the last cycle of either counts instead. The racks' trips would do too, but real devices keep no log.

**Test.** `a_pair_whose_last_lease_has_run_out_has_a_gap_with_no_end`.

**Cost.** None.
