# An apply that was cut short left files that did not load

**Found by** an outside test.

**How it showed.** `apply` was killed between a program's file and `line.toml`. Its repeat succeeded, and left the two unable to load, so `baton replace` failed when a machine died.

**Cause.** A deed knows each mixture of old and new files by its digest, but that is taken from files that have loaded. Any others were passed over in silence.

**Fix.** Files that do not load are rewritten too. Each that is neither the old revision's nor the new one's is first copied to `unapplied.N`, as an edit that loads always was. A second such folder for one revision gets a `+`.

**Test.** `a_repeat_rewrites_files_that_do_not_load_and_keeps_only_an_edit_aside`.

**Cost.** None.
