# An abort misses a saved start

**Found by** an outside test.

**How it showed.** A start was saved while the gateway was cut off. Its abort got 409, and `baton batch abort` reported the last batch as aborted. The new one then fed.

**Cause.** Orders were checked against the record alone.

**Fix.** A hold, a stop or an abort is accepted for the batch that a saved `.START` names. `/v1/batches` gives that as `starting`, and the command uses it.

**Test.** `a_batch_whose_start_is_saved_can_be_aborted_before_control_has_taken_that`, in `crates/baton/tests/commands/batches.rs`.

**Cost.** None.
