# A restore writes the old unit

**Found by** an outside test.

**How it showed.** 110 °F was restored as 110 °C, after a revision had changed the unit.

**Cause.** A backup had numbers alone.

**Fix.** It now has each number's unit, or its name if it is a choice. A value whose meaning has changed is unfit, for `restore` and `init --backup` alike. Comparing revisions would have refused every older backup. One from an earlier release has no meanings, and is taken as before.

**Test.** `no_value_is_restored_in_another_unit`.

**Cost.** A larger file, which 0.2.0 does not read.
