# An `init` that was cut short left half the shares

**Found by** an outside test.

**How it showed.** `init --shares` met a full disk while it split the plant. One of four shares could start, `baton check` passed, and the repeat said "already holds a plant".

**Cause.** The manifest, which says that a plant is whole, was written before the adapters, the flags and the shares.

**Fix.** It is written once, and last. A failure removes what the command had made, so a repeat begins afresh. After a kill there is no plant, and the repeat says to delete the directory.

**Test.** `a_plant_whose_shares_could_not_be_written_is_no_plant_and_is_made_by_a_repeat`.

**Cost.** None.
