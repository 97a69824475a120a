# Interventions move the lines of a batch's record

**Found by** the outside check of kettles.

**How it showed.** B8 broke: what a record had shown while its batch ran was no longer the beginning of that record.

**Cause.** The rows for forces, writes and actions are added once a batch has ended, and were put among the earlier lines by their times.

**Fix.** They stand together, just above the line that ends the batch, each with its own time.

**Test.** That check, unchanged.

**Cost.** The record is no longer all in the order of time.
