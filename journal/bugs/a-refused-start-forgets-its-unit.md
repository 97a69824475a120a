# A refused start forgot its unit, and six more faults of the console

An outside test found these in Chromium.

**900 lb started as 900 kg.** A box forgot the unit that it was filled for at every reading, even if another box then got the start refused. The form for forces did the same.
Digits now keep their meaning for as long as they stay in their box, and a refusal for a changed meaning empties it.

**Defaults replaced what was typed,** when a revision renamed the recipe or a parameter. The page took the first recipe in place of a missing one. Carrying the text to a new name would be a guess,
so the form now lists what has gone, and cannot start until the operator has chosen a recipe or checked the amounts.

**A program showed another's values.** Names were matched in the whole file. They are now matched only between that program's own `PROGRAM` and `END_PROGRAM`.

**A revision's changes were cut off** at 160 bytes, when it was signed, so no page could show the rest. The bound is now 2,000. There must be one, since each revision carries a hundred summaries.

**Smaller.** A trend says when no history is kept, and keeps its length through a reload. With every copy frozen, the holder's time is "Not known" and an output's bar is hatched.
A reload waits for a frozen copy once, and not once for each level of modules.

**Tests.** `crates/baton/tests/commands/console/typing.rs`, three of them over HTTPS. The reload's wait is a speed, and has none.
