# Gateways that all restart wait needlessly for a dead copy

**Showed.** With the holder dead and every gateway off for 0.9 s, output stopped for 3.1 s. The table of promises allowed 2.9.

**Cause.** After its silence each gateway asked the dead copy four times, though every sibling had confirmed its fence. The table also left out what absent nodes add.

**Fix.** With every sibling's fence it asks once, which takes 0.15 s off. The table now gives the longer times too.

**Test.** `gateways_that_all_restart_beside_a_dead_holder_are_driven_soon_after_their_silence`.

**Cost.** None.
