# A copy that had left its line kept its whole machine down

**Found by.** An outside test of the runbooks on several machines.

**Showed.** At every boot, `baton up --respawn` ended with all its nodes.

**Cause.** `up` gave up if any node failed in its first ten seconds, and one that has left always does.

**Fix.** It gives up only on the very first start of a plant on one machine, or when no node is left running. A node that has left is not started again.

**Test.** `a_node_that_cannot_start_takes_no_other_of_its_machine_with_it`.

**Cost.** None.
