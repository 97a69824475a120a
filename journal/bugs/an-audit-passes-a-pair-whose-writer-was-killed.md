# The audit passes a dark pair whose writer was killed

**Found by** a test of the fix.

**How it showed.** A pair was dark for 10 s, and `--max-gap-ms 2000` passed.

**Cause.** [The first fix](an-audit-passes-a-dark-pair.md) looked for the end of a lease, which a killed writer never logs.

**Fix.** A start after the last cycle counts too.

**Test.** `a_pair_whose_last_lease_has_run_out_has_a_gap_with_no_end`.

**Cost.** None.
