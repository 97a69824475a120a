# A restore says more than it did

**Showed.** A loop was backed up in manual at 30%, and then ran in auto. `restore --with-modes` put it in manual at 39%, and a second run said that nothing differed.
And under a token, a second restore answered `"saved": true` for values that only the survivor had.

**Cause.** A restore writes only the points that differ. `.MAN` was still 30, and no change of mode moves an output. With nothing to write, all counted as saved.

**Fix.** It names each such output, with the command that moves it. With nothing to write at a survivor, `saved` is false.

**Test.** `a_restore_of_modes_says_which_manual_outputs_it_leaves_elsewhere`, and the end of `a_survivor_that_lost_its_disk_gives_no_backup_but_takes_one`.

**Cost.** One more read, with `--with-modes`.

**Tried.** On paper, to write every `.MAN` of a loop in manual. A loop that was put in manual at 55% still has its old `.MAN`, perhaps 0, and that restore would shut its valve.
