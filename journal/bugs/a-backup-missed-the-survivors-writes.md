# A backup missed the survivor's writes

**Showed.** With two copies of five left, most backups came from the survivor's companion, and lacked what had been written under the token.

**Cause.** The commands ranked the two alike, and took the quicker.

**Fix.** The companion cannot confirm a read, so it gives no backup. For other commands too, a survivor ranks above any copy that has trouble to report.

**Test.** `under_a_token_the_commands_read_from_the_survivor_and_not_from_its_companion`.

**Cost.** None.
