# A holder that is cut off repeats a stop

**Open.** A stop is saved under a key, and then a start. The line passes to a copy that is cut off from the log and has neither entry. The stop's repeat reaches that holder, which stops the motor again, and says that it has.

It came with [overrides](../decisions/whatever-goes-round-the-log-is-an-override.md). Control's state used to keep the last 64 keys of stops, so that a successor knew them. Now only the holder's copy does. It errs on the safe side, and was first taken for a limit. An independent reader pointed out that the earlier release told the two cases apart.

The fix is to put those keys back in the state, with the keys of the saved stops that a step passes.

**Tests.** `a_keyed_stop_is_not_carried_out_again_by_a_successor_that_lacks_its_entry`, and the story after it.
