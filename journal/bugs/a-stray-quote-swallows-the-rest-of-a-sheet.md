# A stray quote swallows the rest of a sheet

**Found by** an outside test.

**How it showed.** A ditto mark in a column of remarks dropped the rows below, and `--remove` deleted their points.

**Cause.** The reader takes a lone quote for the start of a cell of several lines.

**Fix.** A cell is refused if one of its later lines looks like a row. Looking for a quote that is open at the end of the file would miss two ditto marks, and refusing every line break would refuse honest remarks.

**Test.** `a_sheet_that_could_be_misread_is_refused_with_its_row`.

**Cost.** None.
