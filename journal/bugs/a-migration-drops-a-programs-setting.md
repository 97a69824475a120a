# A migration drops a program's setting

**Found** by an outside test of the operator's tools. `baton check` asked for a program's input to be renamed, and the edit went to `upgrade migrate --from`. The saved 20 was left under the old name, and a valve opened to the file's 90%.

**Cause.** The migration compared the tables of the line's file, since the old programs may no longer compile. A program's inputs are points too, and are in no table. Enumerations were compared only in a file that kept its name.

**Fix.** The log says what is saved. The parser, which goes on past mistakes, says which inputs and retained variables each old program declared, in all its files. An edit is refused if a saved input is gone or has another type, if a retained variable is, or if a saved setting is outside its new span.
A phase's dropped input is only named, since `check` itself asks for phases to be rewritten. A reordered or shortened list of interlocks is refused too: a standing trip names its interlock by its place.

**Tried first.** To refuse every saved name that the new line lacks needs no parser. But the log also keeps the values of points that left long ago, and those would have barred the migration for good.

**Test.** `an_edit_that_would_not_go_by_a_saved_value_is_refused_under_any_files_name`. The earlier tests gave the comparison only texts, and never a log.

**Cost.** An input that has a saved value must be renamed before the migration, with the old release.
