# An undo passes a line that has run

**Found** by an outside test. On a plant with shares, `upgrade migrate --undo` without `--disks` put back the line's old file while the line ran. No copy then started under either release.

**Cause.** Disks that were not there were skipped, and so counted as not having run. So did a log whose kept file had been deleted.

**Fix.** It is refused unless every copy's directory is there, most have a log, and each log that has been opened has its old one beside it.

**Test.** `an_undoing_is_refused_unless_it_sees_the_copies_logs`.
