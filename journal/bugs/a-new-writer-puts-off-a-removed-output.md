# A new writer puts off a removed output

**Found by** a developer, by reading.

**It shows** as a removed pump that runs on. A pair's writer is lost before it has given the safe value, and its partner takes over as a token's survivor drives.

**Cause.** A new writer [first asks a majority](../decisions/a-pair-owes-a-removed-output.md) whether its partner has given that value, since the address may have been put to another use afterwards.

**Not fixed.** To write on the survivor's word alone could stop another line's machinery, if only the absent copies had heard the partner. No attempt was made.

**Test.** `a_new_writer_stops_a_removed_pump_with_a_majority_or_without`, which is expected to fail.
