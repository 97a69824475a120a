# An isolated gateway writes on its return

**Found by** reading the code.

**How it showed.** A gateway was off while its rack passed to a line on another host. On its return it shut that line's valve.

**Cause.** It gives safe values to whatever has left its map, and only its host's files could say that another line had the device.

**Fix.** The command that takes the device first saves a revision in the giver's line, which *cedes* it. A gateway writes no ceded device by a map from before that revision. Deeds also carry the devices that an isolated gateway never let go of, so this works after any number of edits. The model is `claims`.
Two simpler rules were dropped. If `--isolated` itself ended the debt, a pump that nobody took, and that the person forgot, would run on. And a look at the device cannot tell a new line's steady output from its own old one.
A giver with no majority can save nothing. Taking a device then needs a person's word that the whole line does not drive it.

**Test.** `a_gateway_that_was_declared_isolated_leaves_alone_a_skid_that_has_passed_to_another_line`, and the same several edits later.

**Cost.** One more revision in the giver's line, and a few bytes in its deeds for each such device.
