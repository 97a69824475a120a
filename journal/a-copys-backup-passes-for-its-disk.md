# A copy's files from a backup pass for its own disk

**Showed.** A and B save a write that no other node hears of. After a blackout A has an empty disk, and B's files are put back from a backup. The line starts without the write, and tells nobody.
Alone under a token, such a copy drove on older setpoints than it had shown.

**Cause.** Only another node's memory could show a copy's disk to be old. A gateway's seal would not do for a copy: every reboot breaks it, and a line must start unaided after a blackout.

**Fix.** A copy looks for signs that only putting back leaves, and takes its disk for old if it finds one.

- `points.log` says in its first frame when the file that it was written into was born. The two are synced together, so no power cut parts them, and a new name, owner or mode changes neither. A copy of the file is born later.
- A backup that is written *over* the file leaves its birth alone. So after each sync, and before the acknowledgement, the file gets an extended attribute with the synced length. A file that is shorter than that has gone back. The number is in the attribute's name, because `cp -a` would overwrite a value.

All else is as for any old disk. It refills from the others unaided, `grant` refuses it without `--accept-lost-disk`, and a line with too few sound disks stops and asks for a reseed.
The disks that `init` makes name no birth, since they have yet to be carried to their hosts.

At first every faithful copy counted as old too, so a stopped line whose data was moved to new volumes stayed dark. So each save also leaves a *receipt* off the volume, before it is acknowledged: the boot, the birth and the length.
A file that reaches that far has every acknowledged write, wherever it was born. A backup that brought its own receipt along then passed, so a receipt that was itself copied, or had its times set, is void.

**Test.** `a_faithful_copy_is_sound_for_as_long_as_its_machine_can_show_that`, `copies_whose_files_were_moved_within_their_machines_start_unaided`, `each_way_of_putting_a_backup_back_is_noticed`, `a_file_stays_sound_through_a_new_name_owner_mode_or_time`, the stories of `put_back.rs`, and `copies_whose_files_were_copied_wait_for_a_reseed_and_then_have_every_value`.

**Cost.** After a reboot, on another machine or under another path, a faithful copy looks like a backup. So if most copies' data directories are moved so at once, the line waits for a reseed, which keeps every value if every copy runs. [Move one at a time](../docs/runbooks/replace-a-copy.md#moving-the-copies).
Neither the gateways nor the copies' agreement can clear the doubt: backups that were taken together, before a write that no gateway heard of, satisfy both.
One more field in format 5, and three more system calls for a save. On ext4 the two for the attribute added 0.1 ms to syncs in a tight loop, and nothing measurable to syncs 12 ms apart.
The receipt is never synced, and a failure to write it fails no save. Outside systemd it may lie on a disk, and a save then waits if that disk blocks a plain write.

**Tried.** Nothing else was built. The time of change, which the gateways' seal uses, also moves with `chown`, and a power cut can part it from any note of it.

## What remains

These leave no sign, so only other nodes can find them out:

- An image or snapshot of a whole volume, or the original files, set aside and later moved back. That is just what the disk would be had nothing happened since. `an_image_of_a_whole_disk_looks_like_a_sound_disk_after_no_write` shows both histories, and [no design can act differently in them](what-no-design-can-save.md).
- A backup that ends just where a stale receipt does, with no reboot since. A receipt goes stale if the copy runs for a while under another user or path, or by hand and not as its unit, or if an old one is written over it with a plain `cp`.
- A backup from before the copy first ran this release, which names no birth.
- A file system that keeps no birth times or extended attributes, or a clock that was behind the file's birth when it was put back. Only a *later* birth counts, so that a file system which forgets one does not stop a sound line.
