# Removing a dead unit stops its neighbour's pump

**Found by** an outside test.

**How it showed.** A dead unit with 16 outputs was removed from a bridge. Its neighbour had no command for 7 s, and its pump was stopped.

**Cause.** Dead units were held to a fifth of the time only if the map had several at that address. So each safe value took a whole timeout, back to back.

**Fix.** A server counts all who use it, in the map or not. A unit that was silent is still only probed, and its neighbours still allow for its timeout. Removed units at one address share a connection. The longest gap is now 0.5 s.

**Test.** `a_dead_unit_that_is_removed_is_still_only_probed`.

**Cost.** A dead unit with many outputs is given up later: each has its last try at that pace.
