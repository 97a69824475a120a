# Removing a gateway ended every copy, and none started again

**Found by.** An outside test of changes to a running plant.

**Showed.** When a line's first change of nodes removed a gateway, `apply` succeeded, all three copies panicked, and each then refused its own disk.

**Cause.** A revision lists its nodes only once they have changed. The plan assumed the list, and had three steps. The real first step, the new text, admitted nobody and so made no list. The gateway vanished with the text, and the line's founders seemed to change.

**Fix.** A text makes the list unless it has the very same nodes. A copy also refuses a revision that has other nodes and no list, which is what the command of 0.2.0 signs.

**Not taken.** Listing the nodes in every revision. Each plain edit would then rewrite keys and process lists, and the deeds that plants already have would still need the other path.

**Test.** `a_lines_first_change_of_nodes_may_remove_either_gateway`, and the random walk.

**Cost.** None.
