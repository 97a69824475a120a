# A long revision's summary hid its removals

**Found by** an outside test, which operated a plant in Chromium.

**It showed** as a list of revisions that left out two removed points.

**Cause.** The summary is cut at 160 bytes, and removals came last.

**Fix.** They come first, and a summary that is cut says how many changes there were.

**Test.** `a_long_revision_lists_what_it_removed`.
