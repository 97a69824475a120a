# A rack passed to another gateway while its old one was cut off

**Found by.** An outside test of changes to a running plant.

**Showed.** The old gateway wrote the safe state and the new one the command: 90 moves in 5 s.

**Cause.** Between the two revisions, `apply` waited only for the nodes that were heard.

**Fix.** A revision takes an output from a gateway only if that has just spoken, and the next follows only once it has [said that it let go](../decisions/a-change-counts-on-the-nodes-word.md). A gateway that moves gets its successor only once it has said that it stops.

**Test.** `a_gateway_that_has_only_just_fallen_silent_neither_loses_a_skid_nor_moves`.

**Cost.** Taking outputs from a gateway that is down needs `--isolated`. A gateway that is told to stop runs for a second more.
