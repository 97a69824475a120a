# A write that got no answer replaces a later saved one

**Showed.** A copy died with a write of 90 on its disk alone. Five seconds later 20 was saved elsewhere. After a blackout every copy and the valve had 90.
On five copies, a 503 and a partition did the same. So writing a point again did not make sure of it.

**Cause.** A writer asked a majority for their counters, and picked a version that only it knew. The later write could pick the same counter, or a lower one.

**Fix.** The query names the counter that the writer means to use, and each copy that answers raises its own to it. A writer that is outbid picks above the answer
and tells a majority once more. Only then is the write logged or sent, so every later write meets a copy that knows its counter. Each copy syncs a ceiling ahead of its counter, starts
from it, and takes the counters of those from whom it catches up. A reservation counts only within one round, as an acknowledgement does.
The `order` model was checked first, and needs each of its rules.

**Test.** `a_write_that_was_never_answered_does_not_replace_a_later_one_after_a_blackout`, `an_unanswered_write_does_not_replace_a_later_one_if_the_others_restart_between_them` and
`a_write_that_failed_does_not_replace_the_one_that_was_saved_to_make_sure`.

**Cost.** One more round trip when copies take writes at the same moment, or an answer is lost. One more sync at each copy after any copy starts. The protocol and the point log's label change.
