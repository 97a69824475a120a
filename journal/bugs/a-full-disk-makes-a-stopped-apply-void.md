# A full disk made a later revision void

**Found by** an outside test.

**How it showed.** The plant's directory was full during one `apply`, which only warned. A later `apply --stopped` there gave the same number to other files. The line ignored them, until a copy got an empty disk, ran them, and narrowed a saved 70 to 50 at every copy.

**Cause.** The revision went to the log first and to the files second, and a failure of the second was a warning.

**Fix.** Every command notes a revision's number in `sent-revision.json` before it sends it, and sends nothing if it cannot. A failure to write the files afterwards is an error. `--stopped` refuses while the note is ahead of the files. An exit status alone would not have been enough: a command that is killed has none.

**Test.** `a_directory_that_lacks_a_revision_says_so_and_gives_its_number_to_no_other`.

**Cost.** No revision can be applied from a full disk. `--stopped` from another directory, which has missed a revision, can still give its number twice, and the nodes do not say so.
