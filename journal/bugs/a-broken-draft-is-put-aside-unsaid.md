# A draft that does not load is put aside without a word

**Found** by an outside test of `apply`. An unfinished edit of the plant's own `line.toml` was moved to `unapplied.N`, and nothing said so.

**Cause.** Drafts that load are found by the plan, which tells of them. Those that do not are found when the files are written, which told nobody.

**Fix.** Writing the files returns what it has put aside, and `apply` gives the same warning for both.

**Test.** `a_repeat_rewrites_files_that_do_not_load_and_keeps_only_an_edit_aside` now asks for the warning.
