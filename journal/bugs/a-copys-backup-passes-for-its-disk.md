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
A file that reaches that far has every acknowledged write, wherever it was born. One that falls short of it is old, even if it is a snapshot of the volume, or the original, set aside and moved back.

A stale receipt would vouch for a backup. On real processes three copies lost a saved write in each of two ways, which are now closed:

- An old receipt was written over the new one. So a receipt names its own time of change, which nobody can set, and is void if that differs.
- The copy ran for a while under another user, path or environment, and so kept its receipt elsewhere. So the data directory names its receipt in `receipt-path`, and a life that will keep another empties that one first.

**Test.** `a_faithful_copy_is_sound_for_as_long_as_its_machine_can_show_that`, `copies_whose_files_were_moved_within_their_machines_start_unaided`, `each_way_of_putting_a_backup_back_is_noticed`, `files_that_were_set_aside_are_old_if_the_copy_has_caught_up_without_them`, `a_life_under_another_path_leaves_no_receipt_to_vouch_for_a_backup`, `a_file_stays_sound_through_a_new_name_owner_mode_or_time`, the stories of `put_back.rs`, and `copies_whose_files_were_copied_wait_for_a_reseed_and_then_have_every_value`.

**Cost.** After a reboot, on another machine or under another path, a faithful copy looks like a backup. So if most copies' data directories are moved so at once, the line waits for a reseed, which keeps every value if every copy runs. [Move one at a time](../../docs/runbooks/replace-a-copy.md#moving-the-copies).
Neither the gateways nor the copies' agreement can clear the doubt: backups that were taken together, before a write that no gateway heard of, satisfy both.
One more field in format 5, and about seven more system calls for a save. On ext4 the two for the attribute added 0.1 ms to syncs in a tight loop, and nothing measurable to syncs 12 ms apart.
If most copies' volumes go back to snapshots with no reboot, the line now waits for a reseed, even if nothing was written since.
The receipt is never synced, and a failure to write it fails no save. Outside systemd it may lie on a disk, and a save then waits if that disk blocks a plain write.

**Tried.** Nothing else was built. The time of change, which the gateways' seal uses, also moves with `chown`, and a power cut can part it from any note of it.

## What remains

These leave no sign, so only other nodes can find them out:

- An image or snapshot of a whole volume, or the original files, set aside and later moved back, once the receipt is gone, as after a reboot. That is just what the disk would be had nothing happened since. `an_image_of_a_whole_disk_looks_like_a_sound_disk_after_no_write` shows both histories, and [no design can act differently in them](what-no-design-can-save.md).
- A backup that ends just where a stale receipt does, with no reboot since. That takes a life in between that could not empty the receipt: it ran on another machine, on a data directory that did not name the receipt, or where it cannot reach it: as another user than root, or as a unit between two runs by hand.
  Such a life leaves nothing that the first user's next life can find, so that sees just a faithful move. `a_backup_is_noticed_after_a_life_that_could_not_empty_the_receipt` is expected to fail. Only to believe no receipt would close it, and every line whose data is moved would then wait for a reseed.
- A backup from before the copy first ran this release, which names no birth.
- A file system that keeps no birth times or extended attributes, or a clock that was behind the file's birth when it was put back. Only a *later* birth counts, so that a file system which forgets one does not stop a sound line.
