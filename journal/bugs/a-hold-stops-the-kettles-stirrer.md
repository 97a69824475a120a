# A hold stops the kettle's stirrer

**Found by** an outside test, on real processes.

**How it showed.** The example was held while it condensed, as its guide says, and the stirrer stopped in 950 kg of acid resin.

**Cause.** Its phase assigned nothing to the stirrer in a hold, though its comment said that it stirs on.

**Fix.** It assigns in every state, and stirs on if the scale fails.

**Test.** `the_kettles_guide_makes_a_batch`, which runs the guide's trial of a held batch.

**Cost.** None.
