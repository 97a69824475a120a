# A new writer puts off a removed output

**Found by** a developer, by reading.

**It showed** as a removed pump that runs on. A pair's writer is lost before it has given the safe value, and its partner takes over as a token's survivor drives.

**Cause.** A new writer [first asks a majority](../decisions/a-pair-owes-a-removed-output.md) whether its partner has given that value, since the address may have been put to another use afterwards.

**Fix.** The writer's word is now [saved as a revision](../decisions/a-pair-owes-a-removed-output.md#a-second-revision), before the address may be put to another use. So a new writer that still has the debt can pay it, whoever answers.

**Tests.** `a_partner_shuts_a_removed_valve_under_a_survivor`, and for the other side `a_partner_and_a_survivor_that_were_both_off_leave_alone_what_the_writer_has_made_safe`.
