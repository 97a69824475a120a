# A unit is sent raw to the terminal

**Found by** an outside test.

**How it showed.** A pasted unit with an escape sequence and a line break made `baton get` clear the screen and print a false row.

**Cause.** A unit could be any string.

**Fix.** It is refused where it enters, as a description is, so no command has to clean it.

**Test.** `a_sheet_that_could_be_misread_is_refused_with_its_row`.

**Cost.** None.
