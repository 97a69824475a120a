# A test killed a survivor before its record was written

**Fixed,** in the test: `an_acknowledgement_and_a_shelf_at_a_survivor_…`.

**How it showed.** Once, on a loaded machine, the record of the shelf was missing. The acknowledgement's was there, and so was a `gap` for the survivor's time.

**Cause.** The test killed the survivor as soon as the shelf was answered. No answer waits for its record, and the guide says that a kill may take the last moment's, with such a gap.

**Fix.** The test waits until the survivor lists the record. It still requires that record after the kill, since one that has been listed must stay.
