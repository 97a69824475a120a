# A switch drops a saved move

**Found by** an outside test.

**Showed.** The writer's cable broke as a valve was shut by hand. The spare took over and left the valve open, in 11 switches of 15.

**Cause.** Any receipt marked the obeyed command as written, but the answer to a check is sent while the write is in flight.

**Fix.** Only the receipt for that command counts, and only if the writer has lost no outputs that the spare has. This is part of [one account of each device](../decisions/one-account-of-each-device.md), which gives the costs.

The writer [now says what its devices have taken](../decisions/a-saved-move-is-the-last-word.md), which replaces that.

**Test.** `a_command_is_written_once_every_output_has_had_it_or_a_later_one`.
