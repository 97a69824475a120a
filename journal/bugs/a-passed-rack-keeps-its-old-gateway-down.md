# A rack that has passed on keeps its old gateway down

**Found by** the generated test of changes, with seed 7104.

**It showed** as a gateway that refused to start, since "two holders would drive" its rack. It had been off during its line's first revision, which another directory made, and a line on the same host had then taken the rack.

**Cause.** A gateway that knows of no revision compares its file with its neighbours', to catch an edit by hand. It took a file that was merely old for such an edit.

**Fix.** A device that its last life drove is not compared. The gateway then starts as one of a revised line does: it [keeps silent](../decisions/a-gateway-keeps-silent.md) until its map is confirmed.

**What remains.** A gateway with an empty disk and an old share is still refused, until the person who gave it the disk brings the share too.

**Test.** `a_gateway_that_missed_its_lines_first_revision_starts_though_a_neighbour_has_its_skid`, in `crates/baton/tests/commands/members/changes/one_writer.rs`.

**Cost.** If such a gateway reaches no node, `a-replaced-gateway-hears-nobody` applies to it too.
