# A later stir keeps a feed open

**Found by** an outside test, before any release had it.

**How it showed.** A feed followed `MIN(CHARGE.Feed, MIX.On)`. The recipe mixed beside the charge, and again after it. 16 kg went in for 2, and the batch was complete. It was enough that another recipe mixed later.

**Cause.** A rule took a switch for a verdict, and kept it after its step, if it acted only together with a later phase's.

**Fix.** That rule was undone.

**Test.** `a_feed_ends_with_its_step_though_the_stirring_beside_it_runs_again_later`, in `crates/control/tests/line/owners/chains.rs`.

**Cost.** [The bug that it had fixed](a-verdict-is-erased-for-a-calculation.md) is open again.
