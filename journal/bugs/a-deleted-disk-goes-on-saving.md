# A copy goes on saving into a deleted file

**Showed.** Two of three copies' data directories were removed while they ran. Writes were answered `saved`, and the line stayed `healthy`, though one disk had them.

**Cause.** A file that is open takes writes and syncs after it has been deleted.

**Fix.** A sync fails if the file has no name any more. The copy then acknowledges nothing, and is shown as one whose disk fails, until it can write the file anew.

At first it did that wherever it could. In a directory that had been put back from a backup, it overwrote the only sign of that, and its next life trusted the old ceiling.
In an emptied one it left a log with no ceiling, and two such copies did not start after a blackout. So it writes the file anew only if that alone has gone, and otherwise says to restart it.

**Test.** `nothing_is_synced_into_a_file_that_has_been_deleted`, `a_deleted_file_is_written_anew_only_if_it_alone_has_gone`.

**Cost.** One more system call for each sync.

## Renamed, replaced or mounted over

**Showed.** A data directory that was moved aside, with a backup or nothing in its place, went on taking saves. The next start read none of them.
A gateway's log did the same for up to five minutes, even when it was deleted, and a gateway whose data directory was replaced looked healthy.

**Cause.** The test was whether the file had *any* name. The gateway's log had none at all.

**Fix.** The test is now whether the path still leads to the open file (`lies_at`).
- A copy saves no write and no ceiling in any directory but the one that it started in. If that comes back, it goes on by itself.
- A gateway in another data directory shows its disk as failing. It still saves its fence there, since that also raises the fence's second copy, and its next start reads it.
- A gateway whose log file has gone begins the next at once. As at any rotation, that lists the recent actions.
- A log whose newest file was deleted passed for whole, since the file before it was. It now has [a gap](a-forgotten-dose-runs-again.md), if the directory's attribute shows that it had come further.

**Test.** `nothing_is_saved_while_the_directory_is_elsewhere_and_its_successor_is_left_alone`, `no_ceiling_is_saved_in_a_directory_that_has_taken_the_place_of_ours`,
`a_directory_that_has_taken_the_place_of_ours_is_a_failing_disk`, `a_log_that_is_taken_away_goes_on_where_the_next_life_will_look`,
`a_log_that_has_lost_its_newest_file_does_not_pass_for_one_that_lists_every_action`, and on real processes `a_line_whose_data_directories_are_moved_saves_nothing_until_they_are_back`.

**Cost.** One more system call for each sync, and two for each record of a gateway's log. A gateway that cannot make its log anew goes to its safe state at once, and not at its next rotation.
