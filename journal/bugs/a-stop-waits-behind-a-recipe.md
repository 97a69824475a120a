# A stop waits for ever behind a recipe that cannot reach its gateway

**Showed.** A link to a gateway lost its long datagrams, and a client saved 80 setpoints. A stop and a written interlock were then saved. 45 s later both pumps still ran, and no other copy had taken over.

**Cause.** Many new settings go to a gateway ahead, as a snapshot, while commands go on without them. Those commands left out *every* new setting, halts too, and counted as confirmed.
A snapshot that was given up was begun again, with no end. On a slow link a stop waited for the whole transfer in the same way: up to 5.3 s at 10% loss, while recipes of 5,000 points kept coming.

**Fix.** In `line/src/driver/staging.rs`:
- Up to 16 halts and marks go with each command meanwhile, in whole batches, the newest first.
- A holder whose snapshot is given up while its commands go on falls silent at that gateway, so that another copy takes over.
- After 2 s in which no more of a snapshot has arrived, such commands count as unconfirmed. That is carried in the state, so however many copies try in turn, output stops `max_settings_age` after the last piece.

**Tried.** At first only a *whole* snapshot counted. A gateway that came back after 30 s then got no command until its recipe had come, so it had its holder replaced, and the next began again.
That cost 2 to 4 s on a long link. Behind a deep queue it had not ended after two minutes. Now each further piece counts. A recipe of 5,000 points still [fills a queue](a-burst-fills-a-deep-queue.md) of 100 kB/s as the link returns, for 24 to 40 s, of which 24 are as before.

**Test.** `stories/behind_a_recipe.rs`. Four stories fail without the fix, and the last fails with its first form.

**Cost.** A gateway that no copy can reach with a long datagram goes to its safe state after a recipe, where it ran on with the old settings. A batch of more halts than 16 still waits for its snapshot, for as long as that is on its way.

## A link that comes and goes

**Still open,** as `a-recipe-can-stay-on-its-way`. A snapshot is given up after 3 s with no receipt, and begun again. If the link carries long datagrams for 60 to 200 ms in every 4 to 20 s,
the first pieces arrive each time and count as headway, and the rest never do. The gateway was still driven on the old settings after a minute and more, as it was before any of this fix.
The test is `a_link_that_carries_long_datagrams_only_for_moments_does_not_keep_the_old_settings_in_use`.

**Tried.** To count only pieces beyond the furthest that a copy's earlier snapshots had reached. Each copy has its own count, so output stopped only after about 55 s with two such links of five, and as before with the others.
One recipe that had come through a deep queue after 84 s had not after 90. To count only whole snapshots was the first form, above, which left a gateway dark on a link that worked.

**Not tried.** To keep a snapshot's pieces at both ends through such a silence, so that the moments add up. That changes when the transport forgets a message, which all its users rely on.
