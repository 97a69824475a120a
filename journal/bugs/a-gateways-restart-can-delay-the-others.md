# A gateway's restart can delay the others

**Open.** [A holder that succeeds itself](../decisions/a-holder-succeeds-itself.md#what-remains) leaves a gap of 294 ms at a sibling whose round trip is 200.

**Cause.** That gateway obeys nobody from its fence until its answer has brought the next command. That is a round trip, and the part of a cycle before the fence.

**Tried.** Every fence was put off, so that the slow gateway's would come just after a command.

| Put off by, in ms | 0 | 30 | 50 | 70 | 90 | 97 |
|---|---|---|---|---|---|---|
| Gap | 294 | 264 | 256 | 276 | 296 | 297 |

No phase can bring it below the round trip, and the test asks for under 200. It was not kept.

**Not built.** A gateway could promise now to raise its fence at a later time on its own clock, and obey the old epoch until then. Its answer would travel meanwhile. That is a new way to release a grant, and needs the lease's model first.

**Test.** `a_gateways_restart_costs_no_cycle_at_a_sibling_whose_own_link_is_slow` is expected to fail.
