# No node started after a revision had reordered the nodes

**Found by.** An outside test of changes to a running plant.

**Showed.** The line was healthy until the next power cut. Each node then asked for its file to be put back.

**Cause.** A starting node judged the file by the order of `init`, unless the revision beside it listed the nodes. The arbiter's command read seats from that file too. An unfinished edit of the file stopped a node in the same way, though the guide says that it is ignored.

**Fix.** Any revision of this line that lies beside the file takes its place, even if the file does not parse. `baton check` still reports the file.

**Test.** `nodes_start_on_a_revision_that_reorders_them_and_beside_any_edit_of_their_file`.

**Cost.** None.
