# Units make recipes too large to travel whole

**Found by** an outside test.

**How it showed.** Two copies were 70 ms from their leader, and each got 130 recipes of 120 points at once. If the points had a unit, up to 134 of the 260 got 429 or 503.

**Cause.** A write's note had the unit of each of a hundred points, for its record. With that it no longer fitted its entry's datagrams, and had to go ahead.

**Fix.** The note has each fact once, and about a byte for each further point.

**Test.** `points_that_share_their_units_and_first_values_take_about_a_byte_for_each`.

**Cost.** A new last variant in the stored note. In a rerun on a crowded machine, 0 to 23 of the 260 still got 429, and before the fix up to 13 did with no units.
