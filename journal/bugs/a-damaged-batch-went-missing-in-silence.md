# A batch that was damaged at every copy went missing in silence

**Showed.** In an outside test, one ended batch's file was damaged at all three copies. After one warning, `baton batch compare` and `baton backup` left it out and said nothing, and no alarm stood.

**Cause.** A copy sets a damaged file aside and is in doubt until it is level with the others. Three copies that all lack a file are level.

**Fix.**

- If the log still has the batch, which it does for about a hundred, each copy writes its file anew. It asks the others first, since the line's records of that time may have gone from it, and their files have them.
- Otherwise the file that was set aside raises `SYS-BATCHES-copy`, until a sound one is put back or someone removes the damaged one.
- A comparison and a backup name each batch that is damaged, or that a unit's numbers leave out. That needs no state, so it also finds a file that was removed everywhere.

The line stays `healthy`. A loss that may be for good must not block every drain and upgrade.

**Test.** `a_batch_that_is_damaged_at_every_copy_comes_back_from_the_log_or_is_named_and_raises_an_alarm`, and a test of every pattern of five files in `batch_archive.rs`.

**Cost.** None while no file is damaged. Someone who removes a unit's *oldest* files from every copy is taken to mean it.
