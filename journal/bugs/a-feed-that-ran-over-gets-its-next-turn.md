# A feed that ran over gets its next turn

**Showed.** One phase gave acid, water and acid again. The acid ran over by 2.2 s behind a silent rack, and then got all of its second turn. The record said so, but only at the end.

**Cause.** What the logic has not counted after 2 s of new feeding is written off as an overrun, and nothing read that again.

**Fix.** A feed that is about to begin a turn stays shut if it may be long by more than its tolerance. The batch holds, a person says how much that feed has had, and the logic counts the excess with the feed shut.
An overrun is only an upper bound, so to take it off unasked could make the feed short. The hold also lets an operator skip the step, or see that a last flush will be shortened.

**What remains.** A phase has one clock. If the turn is beside a feed that has not run over, to count it off would make that one short. The question then says that a resume gives the whole turn.
To shut only the feed that is ahead was weighed and not built: logic that goes by its flow would count nothing meanwhile.

**What the new stories found.** With a second turn, 15 of the first 2,000 failed. Eleven were the judge's, which did not know that a meter's readings from the first turn are of no use in the second. In the others a second blackout took one answer from a feed twice.
So what a person has said of a feed is now never given to another, and a feed that a blackout found shut between two turns is always asked about.

Of 10,000 fresh stories, one failed. Its second turn is a `TON` on the flow, so the feed opened until that showed, and was then shut for the count. The rack was silent in just those scans, and readings were remembered only from confirmed ones. So control's own pause reset the timer.
Readings under which the logic begins to count are now remembered too.
The next 10,000 had one that was a cycle short: time that was put off settled a feed's share, though an answer had given part of that to two feeds.

**Tests.** `what_a_feed_ran_over_in_one_turn_is_taken_from_its_next`, and the generated `a_feed_that_takes_turns_with_another_gets_its_amount_once_over_all_its_turns`.
