# A sampled loop missed its samples

**Found by** an outside test.

**It showed** as five results that were ignored, with sample numbers above 2^24.

**Cause.** The last number was kept in 32 bits.

**Fix.** It is kept in 64 as well.

**Test.** `each_sample_counts_however_large_its_number`, in `crates/control/tests/line`.

**Cost.** One word for each sampled loop, under protocol 15.
