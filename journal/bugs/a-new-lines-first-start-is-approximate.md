# A new line's pumps are tripped at its first start

**Showed.** On a starved machine the `control-state` drill failed before its first fault. The new line had started approximately, with its idle automatic pumps tripped and a valve shut that its file opens.

**Cause.** A gateway called itself new only in the first round of epochs. Here the first claim came to nothing, and the first holder had the second round.

**Fix.** A blank gateway that began to take commands before any election stays new until it holds a state or the first era ends, since nobody can have driven its devices.

**Tried.** At first it was enough to have begun in the first round. The simulator then showed one that was restored to a blank image in that round, and whose next holder raised no alarm. So it did after a blackout, in which restarted copies name no election: hence the era's end.

**Test.** `a_new_line_starts_as_new_though_its_first_election_comes_to_nothing`; `gateways_on_images_from_before_their_first_lives_do_not_start_as_new`.

Snapshots of the gateways' volumes passed for new too, until [the fence got a second copy](an-image-can-hide-a-generation.md) (`nor_do_those_whose_volumes_went_back_so_far`).

So did a blank image that the arbiter admitted out of reach of all who remembered an election, in seed 2200001919. A pass speaks only of tokens, so such a gateway no longer takes itself to have begun with the line
(`nor_does_one_that_the_arbiter_admits`). On a line that is really new, it starts approximately if the first election fails too.

**What remains.** Gateways on snapshots of their whole machines, memory and all, from before their first lives confirm each other with no copy's word, and so pass for new: at first for one round, and with this fix for the whole first era (`a-snapshot-passes-for-a-new-line`; `nor_do_those_on_such_snapshots` is expected to fail).
They see just what a new line's gateways see when they start before its copies and the first election fails. We built a gateway that asks a majority unless its siblings are at work. That mended this story, but kept a new line's gateways dark that reach only their holder, in `epochs_go_on_rising_after_a_blackout` and three more.

**Cost.** None. A gateway that first starts after an election, and is first driven in a later epoch, still starts approximately, since it looks just like one with an image from before its first life.
