# History gives old values the new unit

**Found by** an outside test.

**Showed.** 212 °F was exported as 212 °C after a revision.

**Cause.** No unit was recorded, so the command took today's.

**Fix.** The feed, the files and the answer carry units. See [the design](../decisions/history-that-lasts.md).

**Test.** `a_sample_keeps_its_unit_through_a_revision_a_merge_and_mending`.

**Cost.** One small column in each block.
