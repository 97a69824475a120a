# What a save costs

**The choice: note the synced length four times a second under load. Keep the receipt and the check of the path at every save, and do not preallocate.**

A profile of 60 lines gave 0.41 cores to three things that each save does beside its sync. They [find a backup that was put back](../bugs/a-copys-backup-passes-for-its-disk.md), or a file that was deleted.

A small C program made the same system calls: 1,500 saves of 120 bytes, 20 ms apart, one thread for each variant, side by side, on ext4 on a busy 32-core virtual machine. The whole plant was not measured.

| A save with | CPU, µs | Median, µs |
|---|---|---|
| nothing else, into a hole | 129 | 337 |
| ...into `fallocate`d space; over written zeros, 12 kB ahead | 128; 129 | 339; 334 |
| the attribute; at one save in twelve | 158; 135 | 363; 350 |
| the receipt; in two calls for five | 141; 137 | 352; 340 |
| the check of the path; in one call for two | 139; 137 | 343; 339 |
| all three; all the cheaper forms | 178; 148 | 385; 351 |

- **Preallocating gains nothing.** We had expected 9 µs. But the file was already lengthened ahead, for its zeros, and only one save in 34 begins a block.
- **The attribute is rationed,** which gains 23 µs, or by arithmetic 0.19 cores for 60 lines of 140 saves a second. A burst of 32 saves is still noted whole.
  What escapes it now is a backup from a busy copy's last 250 ms, written over the file in place, after a reboot. The gateways' memory has the same gap, and a strict line bears a minority of such disks anyway.
- **The receipt cannot be rationed.** It vouches for any copy of the file that reaches it, so a late one would pass a backup off as faithful.
- **Nor can the check of the path.** A write that is acknowledged into a deleted file is not saved.
- Their cheaper forms gain 4 and 2 µs, which is within the noise, and were not built.
