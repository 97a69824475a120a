# A survivor's backup replaced the last good one

**Showed.** Under a token, `baton backup nightly.json` replaced a file that a majority had confirmed with the survivor's values, which may lack saved writes. It gave a warning, but the file kept no trace of that.

**Cause.** A survivor's backup must succeed, since its own writes are on one disk only. It was written like any other.

**Fix.** Its file says `from_survivor`. It replaces only a file that says so too, and `restore` warns of it.

**Test.** `a_survivors_backup_leaves_the_last_good_one_alone_and_is_known_for_what_it_is`.

**Cost.** A backup to a fixed name fails under a token. Earlier releases refuse a survivor's file until that field is deleted. Other backups are as they were.

## What remains

Under a name of its own, a survivor's backup succeeds and can lack a saved write: `a_survivors_backup_lacks_a_write_that_was_saved_without_it`.

No copy can know. In one history `c` is cut off, `a` and `b` save 77, and they die. In the other nobody writes. `c` holds the same in both, and so do the gateways, which are told no recipes. `a_survivor_that_has_missed_a_saved_write_looks_like_one_that_has_missed_nothing` runs both.
The backup could only fail in both, and then [what the survivor is given](a-backup-missed-the-survivors-writes.md) would have no second copy.

## Closed later

The backup now does fail in both histories, and `baton export` keeps the second copy. A mark and a warning had not been enough: a script sees only the exit status, and `restore` took the file.
An export needs `restore --from-export`, and so does an old file that says `from_survivor`. Tests: `a_survivor_gives_no_backup_since_it_may_have_missed_a_saved_write`, `an_export_leaves_the_last_good_backup_alone_and_is_not_taken_for_one`.
