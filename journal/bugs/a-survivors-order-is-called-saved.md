# A survivor's order is called saved

**Found by** an outside test.

**How it showed.** At a survivor that was cut from its gateway, `baton batch abort` failed with "the order is saved". It was only on that copy's disk.

**Cause.** The command had one message for every order that control did not show as taken.

**Fix.** It asks the copy whether it is a survivor, and then says that the order is not saved.

**Test.** `an_abort_at_a_survivor_that_cannot_reach_its_gateway_is_not_said_to_be_saved`.

**Cost.** None.
