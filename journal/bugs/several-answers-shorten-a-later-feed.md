# Several answers shorten a later feed

**Found by** the generated test of feeds, in one story of over 20,000. It is still open.

**How it shows.** A phase gives three feeds in turn, the first two timed by their flows. It goes through two blackouts that lose a survivor's work, and a silent rack, and gets four true answers. The third feed is then short, and the record does not say so.

**Cause.** Not traced. The record's total is true, and the first two feeds have had 0.4 s more than their amounts. So the third has probably been credited with time that a meter's lag left to the others.

**Fix.** None yet. [To ask about every feed after every blackout](../decisions/a-dose-is-counted-again-as-it-was-fed.md) would end it.

**Test.** `the_last_of_three_feeds_is_whole_after_several_answers` is expected to fail.
