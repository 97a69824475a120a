# A starting copy backs a claimant late

**Found by** a second reading of the tests.

**How it showed.** Eight stories were deleted or weakened along with provisional restarts. Told again on today's lines, two pass as strictly as before, and one is covered by its twin. Three fail: an election after three restarts takes 451 ms against 260, another takes two elections where one should do, and in the third output stops for 3.8 s.

**Cause.** Not traced. In the third a copy restarts while the holder is dead and still in sync, and a gateway has only just started, so the in-sync rule probably forbids going on. The last two of the eight need an election beside such a copy, and were not told again.

**Fix.** None yet.

**Test.** The three stories, which are expected to fail.

**Cost.** None.
