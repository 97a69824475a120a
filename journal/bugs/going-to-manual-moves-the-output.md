# Going to manual moves the output

**Showed.** During a gap in control, `.MAN` = 100 was written to a loop in automatic, and a second later `.MODE` = 0. The valve jumped to 100%. A
sensor that failed during the gap did the same.

**Cause.** All that arrived in one step counted as one write.

**Fix.** A loop that was not in manual obeys `.MAN` only from the write that puts it there, by the same `Cutoff` as a motor's.

**Test.** `a_manual_move_from_before_the_loop_went_to_manual_moves_nothing`, `a_manual_move_that_was_slow_to_be_saved_is_judged_by_when_it_was_given`.

**Cost.** None.
