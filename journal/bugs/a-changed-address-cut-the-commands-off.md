# A changed address passed the check, and cut the commands off from the node

**Showed.** After a copy's address was changed as the guide said, each restart stopped output, the line stayed `degraded`, and keys could not be rotated.

**Cause.** `processes.json`, the shares and the certificates get their addresses from `init` alone, and nodes that have not restarted send to the old one.

**Fix.** `init` records each node's address and ports. The check and every node refuse a change, and give the old value.

**Test.** `no_node_starts_on_a_file_that_moves_a_node_or_mixes_address_families`.

**Cost.** To move a node to another address takes a new plant and a restored backup. A replaced host keeps the old one's address, as before.
