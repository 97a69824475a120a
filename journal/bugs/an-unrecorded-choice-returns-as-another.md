# A choice that had left unrecorded came back as another

**Found by** reading the code.

**How it showed.** A saved `Base` of a program that release 0.2.0 had removed would return as `Acid`, if the enumeration had gained a member.

**Cause.** That release kept no record of what a removed point meant.

**Fix.** The next revision of the running line records every such point. If the last edit removed it, the replaced file gives its meaning, and it is checked as any other. If not, it returns with the file's value, as a code that no longer fits does. The plan lists that, and `--stopped` refuses it.

**Test.** `a_choice_that_left_unrecorded_is_checked_by_the_replaced_file_or_else_does_not_come_back`.

**Cost.** Such a choice must be written again. `--stopped` knows of none before the first revision under this release, which `baton upgrade finish` is.
