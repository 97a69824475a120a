# A restart and a fast clock hide a switch

**Found by** a review of the design.

**How it showed.** A pair went on from its old writer's state with no alarm, when the only witness of a switch had restarted and its clock ran ten times too fast.

**Cause.** A restart was dated by the node's own clock, and so seemed older than the writer's last command.

**Fix.** [It is placed in the order of leases](../decisions/doubt-what-is-not-proven.md), by the first that the voter signs afterwards. **It is still open for a restarted partner's fast clock.** Two rules that doubted that made needless approximate starts.

**Test.** `a_voters_fast_clock_hides_no_switch_that_it_has_forgotten`, and the next.

**Cost.** See the decision.
