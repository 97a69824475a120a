# Commands read a majority while a survivor drove

**Found** by an outside test of the clients.

**Showed.** Two copies were cut off from the gateway and from a survivor, and the operator reached all three. `baton set` gave the survivor 20, and `baton get` showed 80, `good`. `baton alarms` lacked a standing alarm, and `baton backup` succeeded without the value in use.

**Cause.** Writes go to the chosen copy, which is the survivor. Reads went to `current_copy`, which preferred any serving one.

**Fix.** `current_copy` goes to a survivor that was seen driving. One that drives nothing still yields to a majority, since it may be the one that is left behind.

**Test.** `a_read_goes_to_a_survivor_that_drives_though_a_majority_serves_beyond_a_cut`.

**Cost.** `baton backup` refuses in such a split, as under any token. Reads there lack what the majority has saved beyond the cut, and say that they are a survivor's.
