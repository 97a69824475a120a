# A text that was mended before an upgrade blocked every revision

**Found by** an outside test of the fixes.

**How it showed.** An engineer mended a watchdog with 0.2.0, as the upgrade steps say. Afterwards `apply` and `replace` failed with the error of the text that no longer ran.

**Cause.** To see what the last revision had given up, the command parsed the replaced text by today's rules.

**Fix.** A replaced text that no longer parses counts as having given nothing up. Only 0.2.0 can have replaced it. Parsing it by the old rules would have meant keeping the old compiler.

**Test.** `a_text_that_was_mended_before_the_upgrade_blocks_no_revision_and_the_old_command_makes_none_afterwards`.

**Cost.** Outputs that this same edit removed have only 0.2.0's word that they are safe.
