# Two answers lengthen a later feed

It is still open.

**Showed.** In 1 of 4,000 fresh stories of the generated feeds, a second feed was still on after 11.7 s of 11, with a tolerance of 0.5 s. The first had run over behind a dead gateway. A blackout and a silent rack then each brought a question, which was truly answered.
It does the same without the latest changes to gaps and counts.

**Cause.** Not traced. Our guess is that each answer forgoes a part that is too small to ask about, since the first feed may have had it, and that nothing bounds their sum.
`shares.rs` has grown by such patches. To refuse a phase that times feeds in turn would delete it, at the cost of an edit to every such phase.

**Test.** `a_second_feed_is_within_its_tolerance_after_two_answers`.
