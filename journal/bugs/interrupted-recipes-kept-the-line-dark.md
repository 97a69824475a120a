# Recipes that a blackout interrupted kept the line dark

**Showed.** With five recipes in flight at a blackout, on a congested network, output returned up to 8.5 s after everything had started.

**Cause.** Every snapshot for a starting copy carried every batch that its source had set aside, and pulls are repeated.

**Fix.** A pull names the large batches that its asker has set aside, in a field of their own, and the snapshot only names them, whether they are set aside, pending or saved at its source. An offer of such a batch is answered from what was set aside.

**Test.** `recipes_that_a_blackout_interrupts_do_not_keep_the_line_dark`.

**Cost.** Two fields on the wire.

**Tried.** Leaving out only what the source had set aside too left 9 runs of 1,500 over 5 s, since the first copy to take the batches up sent them all again. The worst of those 1,500 is now 2.9 s.

Each batch may have been saved, so each must still reach every copy once. That is why [few may be pending](many-writes-in-a-blackout.md).
