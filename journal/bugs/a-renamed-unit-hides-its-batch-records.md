# A renamed unit hid its batches' records

**Found by** an outside test.

**It showed** with no fault. After a unit was renamed, `baton batch list` lacked its batches, and `baton batch record` refused its old name. The API's record of an ended batch gained a line.

**Cause.** The list went by the present file's units. So did the filter that keeps a batch's own orders out of its interventions.

**Fix.** `/v1/batches?former=true` adds each unit that has a book and is not in the file. `list` and `record` ask for that. It is not the default, since consoles and programs give orders to the units that they are shown. The filter goes by tags: the unit's orders, and [those of the batch's own recipe](a-recipes-name-hides-interventions.md).

**Test.** `a_batchs_record_is_listed_and_unchanged_when_its_unit_has_gone`.

**Cost.** A write to another recipe's parameter during a batch now shows in its record, as any other write on the unit does.
