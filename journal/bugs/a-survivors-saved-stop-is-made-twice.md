# A survivor's saved stop was made twice

**Fixed.** Test: `a_survivors_stop_is_not_carried_out_again_…` in `stops_on_two_roads`.

**Found by** an outside test.

**How it showed.** A survivor took a keyed stop, and then lifted it. A majority saved both. The stop was repeated at a copy that was cut off from the log, and shut the valve again.

**Cause.** The holder was told only the keys of entries whose values halt. A table has each point's last value.

**Fix.** It is told all of a table's keys, as it is of a snapshot's, and also those of writes that gave way.

**Why the tests missed it.** No story repeated a stop that had been lifted under the same token.

**Cost.** None.
