# A backup guessed from a name

**Found by** a review of the design.

**How it showed.** A recipe's parameter or a program's input called `TRIP` was left out of a backup while it was 0, so a restore kept the later value. With any other value the restore failed, as it did for parameters called `MODE` and `MAN`: it asked for points of a motor or a loop that the line lacks.

**Cause.** `baton backup` and `baton restore` told what a point is for by the end of its tag. A new kind of point would have been left out in silence, as recipes once were.

**Fix.** No point can be declared without its `Usage`, which the catalog gives. A `mode` can always move machinery, and for a `setting` [the model follows its readers](a-plain-restore-opens-a-valve.md). The list of names is left only for copies of 0.2.0, from which an upgrade takes its backup.

**Test.** `parameters_and_inputs_with_the_names_of_blocks_points_are_backed_up_and_restored`.

**Cost.** About 18 bytes of the catalog for each written point.
