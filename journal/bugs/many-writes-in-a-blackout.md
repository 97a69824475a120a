# Many writes in flight at a blackout keep the line dark

**Showed.** Five copies were each writing three recipes of 5,000 points when the power failed, on a congested network. Output returned after 7.6 s, where a start without them takes 2. With ten recipes each it took up to 25 s,
and with 200 batches of 80 points up to 17 s.

**Cause.** A copy logged and proposed every write at once, up to 40,000 values, however little the network could carry. Whatever is pending on a disk may have been saved, so every copy had to fetch it and write it back before any could vote.

**Fix.** Clients' writes take turns (`Turns`). A copy has at most three large writes pending, of about 5,000 values together, and 250 small writes or 1,250 of their values. The rest wait in memory, with their versions reserved, and are on no disk.
Large and small have a lane each, so that a stop does not wait for a recipe. A starting copy also passes on only those batches that were on its own disk, since its peers ask every disk themselves.
The same three cases now took 3.6, 2.9 and 2.1 s at most, in 24 seeds each.

**Test.** `more_interrupted_recipes_than_the_network_carries_do_not_keep_the_line_dark`, `no_number_of_smaller_interrupted_writes_keeps_the_line_dark`, `recipes_take_turns_and_a_single_write_waits_for_none`.

**Cost.** One copy saves at most 250 single writes, three large ones, or one recipe of the largest size, for each sync and round trip. That was not measured on real disks, and [on slow ones the next write no longer waits for the sync](slow-disks-fail-writes-that-take-turns.md).

**Tried.** With a limit on values alone, thirty batches of 500 at each copy still took up to 5.5 s: a pull names only sixteen, and the rest came again with every snapshot.

**Later.** With the blackout a second into three recipes at each copy, when some are saved and not yet everywhere, 3 runs of 240 took 5.1 to 5.3 s, where 5 are allowed. There were two causes.
A copy that came level with a starting peer gave up that peer's snapshot as needless, though it brought batches that were set aside, and fetched them again from the start. And snapshots brought set-aside batches
whose every point had a later saved value. Neither happens now, and the slowest of 120 runs took 4.1 s (`saved_recipes_that_have_yet_to_reach_every_copy_do_not_keep_the_line_dark`).

## Outlines

**Showed.** If the recipes are for different points, 20,000 in all, none replaces another, and 3 runs of 240 still took 5.0 to 5.4 s. With 200 writes of 80 different points at each copy, and a round trip of 100 ms, every run took 7 s or more.

**Cause.** A starting copy pulls from its four peers at once, and got each batch about three times, even if it had a small one already.

**Fix.** A snapshot or a preview with over 500 values in its batches comes as an *outline*, which names them in slices, each by a digest. The asker fills in those that it has, and fetches each of the rest from one of the
peers that have named it (`points/src/replica/outlines.rs`). What it then merges is exactly what the source would have sent, so no rule of catching up has changed. An outline is dropped on news of a reseed, as the pieces of a message would be.
The slowest of 300 runs with recipes now takes 3.7 s, and of 12 with small writes 2.5 s.

**Test.** `saved_recipes_that_are_each_for_other_points_do_not_keep_the_line_dark`, `a_burst_for_many_points_does_not_keep_the_line_dark…`, and `points/src/replica/tests/outlines.rs`. The `outlines` model shows that one is only a slow message to the other rules, and that it needs each of seven of its own. It found no fault.

**Cost.** Protocol 9. Such a snapshot takes one more round trip, and its source keeps the slices for 6 s. Batches of under five values are not named, and still come from every peer.

**Tried.** To pull from one peer at a time left 2 of 120 late. To ask afresh for a snapshot with far to go, whenever another had brought a recipe, left 1 of 240 late.
With outlines, but no more peers asked while the first snapshot was arriving, 1 of 1,500 was late.
