# An unfinished upgrade forgets a survivor's key

**Found by** an outside test. Release 0.2.0 has it too.

**How it shows.** Before `baton upgrade finish`, a survivor's write is saved without its key. A repeat at another copy makes it again.

**Cause.** The merge of protocol 14 has no place for a key.

**Fix.** After its merges, the survivor enters each key with a request that changes nothing, which 0.2.0 judges alike. If the write has given way, that request has a condition that fails, so a repeat gets 412 and is not called saved. Until then the keys are on its disk, as values of no point, which 0.2.0 ignores.

This had been rejected, since a repeat at another copy gets the version of the key's entry, which its points never had. That is still so (`an-unfinished-upgrade-misdates-a-repeat`). But it only makes a condition fail, while a second write moves machinery. Giving the point's present version instead could let a condition pass wrongly.

**Tests.** `a_survivors_keyed_write_is_made_once_before_an_upgrade_is_finished` and `a_survivors_write_that_gave_way_before_an_upgrade_was_finished_is_refused_when_repeated`.

**Cost.** Under protocol 14, one round trip for each key, for which `healthy` does not wait. Each of a survivor's saves repeats its keys, which is 1 MB at most.
