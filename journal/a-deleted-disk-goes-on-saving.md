# A copy goes on saving into a deleted file

**Showed.** Two of three copies' data directories were removed while they ran. Writes were answered `saved`, and the line stayed `healthy`, though one disk had them.

**Cause.** A file that is open takes writes and syncs after it has been deleted.

**Fix.** A sync fails if the file has no name any more. The copy then acknowledges nothing, and is shown as one whose disk fails, until it can write the file anew.

**Test.** `nothing_is_synced_into_a_file_that_has_been_deleted`.

**Cost.** One more system call for each sync.
