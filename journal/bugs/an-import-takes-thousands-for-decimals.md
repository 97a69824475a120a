# An import takes thousands for decimals

**Found by** an outside test.

**How it showed.** `4.000` and `20.000`, in a sheet that also had `"819,2"`, gave a valve `raw = [4, 20]`.

**Cause.** The separator alone decided the mark of decimals, and the zeros were gone before the line's checks looked for them.

**Fix.** A number that can be read in two ways is refused if the sheet has both marks, or if it is a channel's and ends in a zero. Failed formulas such as `#REF!` are refused too.

**Test.** `a_sheet_that_could_be_misread_is_refused_with_its_row`.

**Cost.** None.
