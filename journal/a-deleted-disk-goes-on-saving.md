# A copy goes on saving into a deleted file

**Showed.** Two of three copies' data directories were removed while they ran. Writes were answered `saved`, and the line stayed `healthy`, though one disk had them.

**Cause.** A file that is open takes writes and syncs after it has been deleted.

**Fix.** A sync fails if the file has no name any more. The copy then acknowledges nothing, and is shown as one whose disk fails, until it can write the file anew.

At first it did that wherever it could. In a directory that had been put back from a backup, it overwrote the only sign of that, and its next life trusted the old ceiling.
In an emptied one it left a log with no ceiling, and two such copies did not start after a blackout. So it writes the file anew only if that alone has gone, and otherwise says to restart it.

**Test.** `nothing_is_synced_into_a_file_that_has_been_deleted`, `a_deleted_file_is_written_anew_only_if_it_alone_has_gone`.

**Cost.** One more system call for each sync. A file that is only renamed goes on taking saves, which are there when it gets its name back.
