# A reseed gave up a lot number

**Showed.** A survivor had missed a batch's start. After the reseed the record had the batch's recipe, amounts and steps again, but no lot, formula or departures.

**Cause.** Those are [a label](../decisions/lots-and-formulas.md) in the start's own entry of the log. Only the gateway's state outlasts a reseed, and control never saw the label.

**Fix.** Control is told of a unit's last label, as it is of the lines of its book. It keeps the one of its own start as bytes, and enters them after each `gap`.

**Test.** `a_label_outlasts_every_reseed_and_is_never_the_next_batchs`, and with real processes, `a_batch_that_a_survivor_has_missed_is_listed_and_aborted_and_the_next_follows_a_reseed`.

**Cost.** About 60 bytes in the state of a batch that has a label, which travel once. Room for the longest is 1.6 kB of zeros for each unit, beside the 16 kB of its unsaved lines.
