# A line was removed with its valve open

**Found by** an outside test.

**How it showed.** A line on other machines went down with a valve open, and no watchdog. `baton line remove` read no device, and succeeded.

**Cause.** It took any folder for a disk. `rsync --remove-source-files` leaves an empty one in `first-start`, which passed for a disk that had never been used. A newcomer's share has an empty `data`, which passed for a disk that had driven nothing.

**Fix.** Only a folder with files is a disk, and only a founding gateway has a first disk, at its own address. Without a disk here the devices are read.

**Test.** `a_line_whose_gateway_is_on_another_machine_is_removed_only_once_its_rack_reads_as_safe` now has both folders. It had only deleted the disk.

**Cost.** None.
