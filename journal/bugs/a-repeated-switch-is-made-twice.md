# A repeated switch was made and recorded twice

**Found by** a reading of the code, and by the test that crosses every changing route.

**How it showed.** A switch ignored its key and its deadline, so its repeat could undo a later switch. A drain ignored its deadline. A token that was delivered twice had two records.

**Cause.** That test had excused these routes, as ones that only set a state.

**Fix.** A switch takes the handover's path, and `baton switch` gives it a key. A drain checks its deadline. A token's record has its epoch for a key. The test now has a case for each route that changes anything.

A write that has a stop among other values still has two records if it is saved after a 503. That is no bug: the stop was made at one time, and the rest at another.

**Tests.** `made_once.rs`.

**Cost.** A switch's key counts only once an upgrade is finished.
