# A dead gateway's alarms were called good

**Found** by an outside test of the clients.

**Showed.** A unit had an alarm on a point behind another gateway. Its own gateway died, and the point passed the limit. `/v1/alarms` was `good` and empty at every copy.

**Cause.** The quality went by the points that alarms watch and by their saved states. Neither goes stale when the scans that run the alarm stop.

**Fix.** The list is `stale` once the section of any alarm has not been seen driven for a second. [The service level](the-service-level-leads-away-from-a-survivor.md) goes by the same account.

**Test.** `alarms_and_their_counts_are_stale_while_they_cannot_be_known`, with an alarm on a written point. Its first draft passed without the fix: its line had a phase, whose own alarm watches a point that goes stale with the gateway.

**Cost.** A copy that alone does not hear a gateway calls the list stale too.
