# A backup to a device replaced the device, and succeeded

**Showed.** As root, `baton backup /dev/full` exited with 0, and left an ordinary file where the device had been. By the same code, a backup to a link to another disk would replace the link, and leave the old backup on that disk.

**Cause.** A file is written whole by renaming a new one over whatever has its name.

**Fix.** Nothing but an ordinary file is replaced. `backup` and the arbiter's `--out` follow a link to a file.

**Test.** `a_named_link_is_followed_and_what_is_no_ordinary_file_is_left_alone`.

**Cost.** None.
