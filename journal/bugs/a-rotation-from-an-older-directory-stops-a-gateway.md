# A rotation from an older directory cut off a node

**Found by** an outside test.

**Showed.** A directory that lacked a new gateway rotated the keys, and that gateway's valve shut. One that lacked a new copy answered a theft, and that copy went on taking the stolen token (`a-theft-rotation-passes-over-a-copy`). Both exited with 0.

**Cause.** A rotation went by `processes.json`, and never asked the line for its nodes.

**Fix.** Every change of credentials [compares them with the line's revision](../decisions/the-line-is-the-truth.md), by name, address and time of joining.

**Test.** `a_directory_from_before_a_change_of_nodes_changes_no_credentials`.

**Cost.** Such a directory cannot revoke a token either.
