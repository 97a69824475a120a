# Three ways in which a value can still surprise, and why no design can close them

Each is two histories that look the same to every node that runs, and that call for different values. Each has a story in `cannot_be_closed.rs`, which is expected to fail, and a row in the README's known issues.

## A failed write lands late

**Showed.** B stores a write at C, tells its client that it failed, and dies. A minute later C meets A, and the valve moves.

**Cause.** Had C's acknowledgement reached B, the client would have been told "saved", and A and C would have seen exactly the same: `a_failed_write_looks_like_a_saved_one_to_all_but_its_writer` runs both. They must keep the write in that history, so they keep it in both.
A further phase only moves the doubt to its own last message. Nor can A and C wait for B: if it is destroyed, one lost copy would keep a saved write from them for ever.
B cannot answer more truly, since its 503 already says that the write may take effect, and must come within 2 s. It no longer lands [when a cut heals](a-failed-write-lands-when-a-cut-heals.md), or
[when anybody who knows of the failure is there to say so](a-withdrawal-dies-with-its-writer.md), [even after a blackout](a-failed-write-lands-after-a-blackout.md), and
[writing the point again](an-unanswered-write-replaces-a-saved-one.md) now settles it for good. On four or five copies it is also dropped [if enough of them never had it](a-failed-write-lands-though-most-never-had-it.md).

## A survivor with a bad disk goes back

**Showed.** C shows a saved value. After a blackout it returns alone, on an image that no gateway knows to be old, and under a token it drives on an older value.

**Cause.** It looks like a sound copy that never had the value, which a token must let drive, and nobody who has it runs: `an_image_of_a_whole_disk_looks_like_a_sound_disk_after_no_write` runs both. [A disk that is known to be bad is refused](a-survivor-with-a-lost-disk-drives-on-old-settings.md), and so are [files that were put back](a-copys-backup-passes-for-its-disk.md). It gives no `value`, so no read goes backward, but `last_known` and the valves do. With a sound disk [they do not](a-survivor-loses-what-it-showed.md).

## Two bad disks of three lose a write, and nobody is told

**Showed.** A and B save a write. After a blackout B returns on an image that nobody knows to be old, and A is replaced with an empty disk. The line starts without the write, and asks for no reseed.

**Cause.** No disk has the write any more. The line looks just like one in which it was never made and only A's disk was lost, which must start unaided. To stop and ask in both would make every
replaced disk at a cold start need a token, and would not help against two images. To call a write saved only once the gateways know of it would refuse writes that a majority has acknowledged.
[The gateways are now asked](copies-start-before-the-gateways-and-overlook-an-old-disk.md), so it takes an image that they too do not know to be old, or that they are absent while no disk looks bad. It must also [leave no sign of its own](a-copys-backup-passes-for-its-disk.md#what-remains). The promises cover a minority of disks.
