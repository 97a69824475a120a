# A hold resets a shared target

**Found by** a developer, while trying to fix [the plain limit](a-hold-resets-a-calculations-limit.md).

**How it showed.** A feed followed `KG < P.Target`, and a dump `KG > P.Target + 5`. A hold shut the feed and opened the dump. Release 0.2.0 left the feed open and the dump shut.

**Cause.** One point has one value, and no value is right for both.

**At first there was no fix.** The point rests, which leaves both valves as they were before the first batch. To keep it would leave a feed open after an abort.
Each follower could take the safer of two values, but that [shuts a feed and its return together](a-hold-resets-a-calculations-limit.md).

**Fixed by a redesign.** [Equipment has declared owners](../decisions/equipment-has-declared-owners.md). The feed is owned and shuts. The dump is left, and its target stays.

**Test.** `a_hold_opens_no_dump_by_a_target_that_a_feed_follows_too`, in `crates/control/tests/line/owners/chains.rs`.
