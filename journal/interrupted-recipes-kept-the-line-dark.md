# Recipes that a blackout interrupted kept the line dark

**Showed.** With five recipes in flight at a blackout, on a congested network, output returned up to 8.5 s after everything had started.

**Cause.** Every snapshot for a starting copy carried every batch that its source had set aside, and pulls are repeated.

**Fix.** A pull names the large batches that its asker has set aside, in a field of their own, and the snapshot leaves them out.

**Test.** `recipes_that_a_blackout_interrupts_do_not_keep_the_line_dark`.

**Cost.** One field on the wire.
