# A line's only gateway stays dark if it restarts just as its holder dies

**Showed.** Real processes under load: the holder and the line's one gateway were killed together, and the gateway was started again at once, on its own disk. Two copies of three served throughout, but it took no command until the dead one was back. So it did beside a copy with an empty disk.

**Cause.** It came of [the wait that kept an epoch from falling after a token](an-epoch-falls-after-a-token.md). A token leapt above anything that a majority could draw, so a starting gateway had to find somebody who would remember one.

**Fix.** [Eras](../../docs/protocol.md#eras). A token sits at the top of its gateways' era, and a gateway that few can remind obeys only the next. A majority is then enough for any gateway that knows its disk to be sound, which [after a reboot it cannot](an-image-can-hide-a-generation.md).
The models `eras`, `lineage` and `token` came first. The design is simpler than the one that we began with, in three ways:

- The gateway learns its floor from a majority's answers, so a claim need not name its life.
- An era is 1,024 rounds, far inside a ceiling's headroom. So the layout of epochs stays, old disks need no change, and no voter syncs.
- A token for a gateway that has not been driven since its start still opens a generation. So a token's own epoch can never fall, and no gateway must sync an era before it obeys. [That leaves one case](an-image-can-hide-a-generation.md).

The wait for every copy has gone, but for a gateway whose disk may be an image. The holder's word that a restart was too quick for a token stays, and now decides only whether its last state is exact.

**Tried.** At first the holder kept its state through any new era. The simulator's judge showed it giving a state from before a token to a restored gateway, unannounced.
And it kept it if its pre-vote had met no rival. A first `lineage` model broke that in 8 steps: a claim that leaps outranks a rival who was elected meanwhile. Voters now name the rival with their promise, which replaced the rule of heirs.

Three more faults of the first build were found by reading, and each has a story. A restored gateway with a fast clock obeyed a majority while its survivor still drove a sibling, so one that hears nobody who would know now waits out a lease.
A token was refused every time if only a gateway that it left out had reached a new era, so it now opens a generation then. And the gateways of a new line that started one by one opened an era, which made the last ones start approximately.

That wait for a lease could not begin until a majority voted. The audit, which used to owe such a gateway nothing, at first owed it output from the start of a restarting copy, and one seed in 4,000 (7403869) missed that by 13 ms. For a time it counted from when a majority had caught up. Now [the copies time that wait](a-gateway-waits-out-a-lease-for-nothing.md) during their own silence, and the excuse is gone.

**Test.** `a_majority_drives_a_lone_gateway_that_restarts_at_once_as_its_holder_dies`; `a_lone_gateway_that_starts_together_with_an_emptied_copy_needs_no_arbiter`; `a_new_era_costs_a_sibling_no_cycle_and_no_gateway_its_state_though_every_disk_hangs`.

**Cost.** Protocol 8, and new fields in the arbiter's files. Such a start changes the epoch. If it took over a second and no sibling answers, it is approximate, and takes 1.5 s longer on a line that has siblings. A hung disk lasts 24,576 takeovers or 32 new eras, where it lasted 32,768 takeovers.
A majority's epoch no longer counts the tokens, so an arbiter that has lost its records numbers them afresh.
