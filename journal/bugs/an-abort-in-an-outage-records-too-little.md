# A hold or an abort after an outage recorded too little

**Found by** an outside test.

**Showed.** A gateway died in a dose by weight, and the batch was aborted. 297 kg had gone in, and the record said 55. After a blackout, a held batch showed 47 kg of 336.

**Cause.** A step's outputs were recorded as it changed its state, before its first scan on a new reading. The table then kept any earlier figure that a line lacked.

**Fix.** Outputs that may be stale are left out, and the table drops the earlier ones. A held step reports after its next scan, and one that ends is scanned once more first.

**Test.** `a_charge_that_went_on_unseen_is_recorded_from_a_new_reading_or_not_at_all`.

**Cost.** A step that ends without a reading has no figures, though its last ones may have been true.

**What failed.** A first patch scanned every step once more at every hold. That would run logic twice in a cycle for nothing.
