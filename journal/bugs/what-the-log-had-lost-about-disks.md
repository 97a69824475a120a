# Four things that the switch to the log had lost about disks

**A provisional start lost saved writes for good.** Two copies elected on an old disk that nobody knew of. The third returned with the writes, found a fork, and set its log aside. Without a log, they had simply won by their versions.
Now that copy writes each again, on the condition that the point has not been written since, and counts as joined only then (`points/src/replica/salvage.rs`). A copy whose disk is found old late no longer says `provisional`. For that, a gateway keeps in memory the position that a provisional view outranked.
To let the older history win instead would give up what was saved meanwhile, and merges remember only one serial for each point. The values wait in memory, so a crash just then leaves them only in `points.log.given-up-N`. Ids of actions are not salvaged.
Test: `a_provisional_copy_steps_back_when_its_disk_is_found_old_late`.

**A false position lasted for ever.** Positions only rose, so one lie made a copy's disk old at each start. A copy used to leap past it, but a view cannot leap without an election, which a gateway must not be able to force.
Now a node that has heard a caught-up copy name one view for 2 s forgets any higher one, and takes none by hearsay while that goes on. So no limit of belief is needed. Test: `a_false_position_is_forgotten_once_its_copy_has_long_said_otherwise`.

**A small line's file grew to half a megabyte** before it was rewritten, since the limit counted the entries kept in memory. Test: `the_file_levels_off`.

**A survivor's file could grow a thousandfold.** Each of its saves has all its unsaved writes, and was counted as 50 bytes. This was found by reading.
