# A hold resets a shared target

**Found by** a developer, while fixing [the plain limit](a-hold-resets-a-calculations-limit.md).

**How it showed.** A feed followed `KG < P.Target`, and a dump `KG > P.Target + 5`. A hold shut the feed and opened the dump. Release 0.2.0 left the feed open and the dump shut.

**Cause.** One point has one value, and no value is right for both. So too if a program behind another gateway reads a followed point, and opens a valve on its initial value.

**Fix.** None. The point rests, which leaves both valves as they were before the first batch. To keep it would leave a feed open after an abort.
The cure is for each follower to take the safer of two values. Both would have to pass through every calculation and to other gateways, and a written point's two would have to outlast a blackout.

**Test.** `a_hold_opens_no_dump_by_a_target_that_a_feed_follows_too`, in `crates/control/tests/line/owners/chains.rs`, is expected to fail.
