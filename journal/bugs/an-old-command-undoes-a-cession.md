# The last release's command made a line forget

**Found by** an outside test of the fixes.

**How it showed.** A line on protocol 15 took a revision from 0.2.0's `baton apply`. A returning gateway then shut another line's valve once, and 88 lb was saved as 88 kg (`an-old-command-lets-an-if-outlive-a-unit`).

**Cause.** Its deed ends before the meanings and the ceded devices.

**Fix.** A copy refuses a deed that lacks both, if the last had either or this one changes a meaning. A mark at the end of every deed would have been plainer, but changes what protocol 14 has recorded.

**Test.** `a_text_that_was_mended_before_the_upgrade_blocks_no_revision_and_the_old_command_makes_none_afterwards`.

**Cost.** None.
