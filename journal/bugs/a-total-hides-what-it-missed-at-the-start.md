# A total hides what it missed at the start

**Found by** an outside test, on real processes.

**How it showed.** A meter was bad from a new line's first scan. 100 kg went in, and the total was 20, and good.

**Cause.** A hole was measured from the last good reading, and there had been none.

**Fix.** A total also times its wait for the first.

**Test.** `a_total_whose_meter_is_bad_from_the_first_scan_is_bad_unless_that_is_brief`.

**Cost.** One word for each total.
