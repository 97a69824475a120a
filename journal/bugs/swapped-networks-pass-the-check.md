# A node whose networks were swapped passed the check

**Found by** an outside test.

**How it showed.** `baton check` took a node with its address on network 2 first. On separate switches nobody would hear it.

**Cause.** The check knows no netmasks, and compared only whole addresses.

**Fix.** Two nodes are refused if they have the same two /24 or /64 subnets in opposite orders. Comparing the lengths of common prefixes was rejected, since it would refuse sound plans inside one subnet.

**Test.** `a_node_whose_networks_are_swapped_is_refused`.

**Cost.** A swap among nodes that share no such subnet still passes, and `baton status` then shows that node as silent.
