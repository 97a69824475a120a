# Feeds on one timer end together

**Showed.** One timer gave acid and water 15 s each, on two racks. The water's rack fell silent for 6 s with its valve open, and the hold shut the acid. After true answers and a resume, acid had 15 s and water 20.5. The record says by how much it ran over.

**Cause.** The logic has one count, which goes on from the feed that has had least. It then asks for both until that ends, and [nothing shuts one alone](../decisions/only-work-moves-equipment.md#what-remains).

**Fix.** `baton check` refuses a clock whose feeds are on different devices, and says to give each a phase, or to name only what shuts their one stream. Feeds on one device fail together. If one alone is shut, that is doubt, which holds the batch after `tolerance_s`.
The questions about feeds on different devices are deleted. To shut one feed alone would have needed a clock for each, and logic has one.

A gap of over 32 cycles was tried at only 32 moments, and could skip a short feed. Now each of its first 32 cycles is tried, and the rest is counted as an answer is.

A search of fresh seeds then found a feed that was 1.3 s long with no overrun on record. Its doubt and its overrun were each within the tolerance, and the record now has their sum.

**Tests.** `two_feeds_on_different_devices_cannot_share_a_clock`, which replaces the test of the two amounts, and `a_long_gap_skips_no_short_feed`.
