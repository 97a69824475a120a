# A blackout drops the hold's orders

**Found by** an outside test, on real processes.

**How it showed.** A phase charged through a flow loop, and gave manual at 0% on a hold. After a blackout the batch was held, and the feed opened again: 533 kg of 300.

**Cause.** The first scan after a loss of memory gave no order to a loop, and that scan was the phase's only `Holding`.

**Fix.** A change to manual and the output that goes with it count in that scan too, and the sweep rests whatever the phase may have owned. See [the design](../decisions/every-output-has-an-owner.md).

**What would not do.** That alone left the feed at 60%. A first step takes every saved setting as just written, so the old mode outranked the order as an operator's would.

**Test.** `a_holds_order_to_a_loop_outlasts_a_blackout_an_outage_and_a_force`.

**Cost.** None.
