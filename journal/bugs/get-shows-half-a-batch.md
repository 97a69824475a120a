# `baton get` showed half of a batch

**Found by** an outside test.

**It showed** in a read of 3,000 points beside a writer.

**Cause.** It read 2,000 at a time.

**Fix.** Every command reads up to 75,000 in one request, as backups did.

**Test.** `get_shows_no_part_of_a_batch_however_many_points_it_reads`.

**Cost.** A read of every point holds a copy up once, for longer.
