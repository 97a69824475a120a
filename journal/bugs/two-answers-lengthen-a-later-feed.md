# Two answers lengthen a later feed

**Showed.** In 1 of 4,000 fresh stories of the generated feeds, a second feed was still on after 11.7 s of 11, with a tolerance of 0.5 s. The first had run over behind a dead gateway. A blackout and a silent rack then each brought a question, which was truly answered.

**Cause.** At each answer the second feed gave up half a second that the first might have had. Each part was too small to ask about, and nothing bounded their sum. The rule that asks looked at each rival's claim, and the rule that gives up added them, so the two could disagree.

**Fix.** Both go by one figure, `contested`. A person is asked about a feed once that, with all that it has given up before, is beyond its tolerance.

**Test.** `a_second_feed_is_within_its_tolerance_after_two_answers`.
