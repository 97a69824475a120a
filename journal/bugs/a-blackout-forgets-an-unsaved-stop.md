# A blackout forgets an unsaved stop

**Open.** Test: `a_stop_that_was_carried_out_and_not_saved_outlasts_a_blackout` in `stops_on_two_roads`, which is expected to fail.

**Found by** a review of the guides' warnings.

**How it shows.** A stop is "carried out, but is not saved". Every node then loses power before the log has heard of it. A valve that follows the point opens again.

**Cause.** Only control's state has the override.

**What was considered.** Nothing has been built yet. The stop belongs in a [table](../decisions/a-survivors-table.md), which is synced, feeds a lost state, and is reported when there is a leader.

- The asking copy must not keep it. The id that it is told may be that of a repeat, which never became an override, so the log would never end it. That copy could then stop the machine again when it returns, hours later.
- The holder has the true ids, in `Overrides::note_held`. It could keep the stops that the log has not heard of for a second, under token 0. But readers get a table's values as `unsaved`, which promises a whole write, so those need a mark.
